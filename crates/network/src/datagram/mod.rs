//! Frames as UDP datagrams with parity, beside the TCP connection of a channel.
//!
//! TCP needs a round trip to repair a loss, and several to reopen its window after an idle period. A frame with
//! parity arrives after one delay of the link. TCP remains the reliable path: it carries each frame that is not
//! acknowledged in time, that exceeds the congestion window, or that is sent while no datagram gets through in time.
//!
//! The keys are exported from the TLS connection, so there is no second handshake. [`Link`] is the protocol, free of
//! I/O and clocks. `path` connects it to the socket that all links share.

mod coding;
mod congestion;
mod decoding_budget;
mod link;
mod number_set;
mod packet;
mod parity_budget;
mod path;
mod reachability;
mod socket;
#[cfg(test)]
mod tests;

pub use decoding_budget::{DecodingBudget, DecodingPool};
pub use link::{Link, LinkCounters, Reception, Transmit};
pub use packet::{KEY_MATERIAL_BYTES, PacketKey};
pub use parity_budget::ParityBudget;
pub(crate) use path::DatagramPath;
pub(crate) use socket::{DatagramSocket, PacketRouter};

//! Old blocks and receipts in object storage: directories or S3-compatible buckets. `docs/archive.md` is the manual.
//!
//! An archive is untrusted. Each object is named by its SHA-256, and a node keeps the digest of each bundle's manifest on
//! its own disk. Every function blocks, and none runs on a thread for which a vote waits.

mod archive;
mod archiver;
mod bucket;
mod bundle;
mod damage;
mod deadline;
mod directory;
mod history;
mod identity;
mod inventory;
mod links;
mod location;
mod object_location;
mod pruning;
mod read_ahead;
mod secrets;
mod verification;

pub use archive::Archive;
pub use archiver::Archiver;
pub use bundle::{BUNDLE_BLOCK_COUNT, BundleId};
pub use deadline::set_progress_handler;
pub use history::HistoryReader;
pub use location::{Location, is_unreachable};
pub use object_location::{LocationRuntime, ObjectLocation};
pub use pruning::PruningReport;
pub use secrets::redact_addresses;
pub use verification::{VerificationReport, verify_location};

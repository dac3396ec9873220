//! Real servers and real clients over a mock chain with real state and certificates.

mod failover;
mod history;
mod lying_nodes;
mod mock_chain;
mod protocol;
mod proxy;
mod submissions;

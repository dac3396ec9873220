//! Real servers and real clients over a mock chain with real state and certificates.

mod account_history;
mod account_streams;
mod backfill;
mod envelopes;
mod failover;
mod history;
mod huge_blocks;
mod lying_nodes;
mod markets;
mod memory_limits;
mod mock_chain;
mod open_orders;
mod openrpc;
mod outcomes;
mod outdated_nodes;
mod partitioned_nodes;
mod protocol;
mod proxy;
mod rate_limits;
mod read_overload;
mod retired_sets;
mod slow_streams;
mod streams;
mod submissions;
mod unsent_output;
mod validator_changes;

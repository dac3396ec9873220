//! The bodies and seed inputs of the fuzz targets. `fuzz/` runs them under libFuzzer, and this crate's
//! tests run them on stable Rust. A target panics on a wrong verdict. See `docs/fuzzing.md`.

mod changes;
mod client;
mod cluster;
mod datagram;
mod disk;
mod edit;
mod engine;
mod exchange;
mod fixture;
mod proofs;
mod signature;
mod text;
mod wire;

pub use edit::Edit;

pub struct Target {
    pub name: &'static str,
    /// Returns whether the product accepted the input. It accepts every seed.
    pub run_input: fn(&[u8]) -> bool,
    pub build_seeds: fn() -> Vec<Vec<u8>>,
}

macro_rules! define_targets {
    ($($name:ident: $module:ident::{$run_input:ident, $build_seeds:ident},)*) => {
        pub const TARGETS: &[Target] = &[$(Target {
            name: stringify!($name),
            run_input: $module::$run_input,
            build_seeds: $module::$build_seeds,
        }),*];
    };
}

define_targets! {
    framing: wire::{run_framing, build_framing_seeds},
    datagram: datagram::{run_link, build_link_seeds},
    transaction: wire::{run_transaction, build_transaction_seeds},
    signature: signature::{run_signatures, build_signature_seeds},
    message: wire::{run_message, build_message_seeds},
    validator_change: changes::{run_change_message, build_change_seeds},
    feed: changes::{run_feed_frame, build_feed_seeds},
    engine: engine::{run_script, build_script_seeds},
    exchange: exchange::{run_payloads, build_payload_seeds},
    receipt: exchange::{run_receipt, build_receipt_seeds},
    rpc_parameters: client::{run_parameters, build_parameter_seeds},
    client_answer: client::{run_answer, build_answer_seeds},
    merkle_proof: proofs::{run_merkle_proof, build_merkle_seeds},
    range_proof: proofs::{run_range_proof, build_range_seeds},
    block_proof: proofs::{run_block_proof, build_block_proof_seeds},
    accumulator_tile: proofs::{run_tile, build_tile_seeds},
    snapshot_chunk: proofs::{run_chunk, build_chunk_seeds},
    data_directory: disk::{run_data_directory, build_data_directory_seeds},
    genesis_state: disk::{run_genesis_state, build_genesis_state_seeds},
    genesis: text::{run_genesis, build_genesis_seeds},
    config: text::{run_config, build_config_seeds},
    trace: text::{run_trace, build_trace_seeds},
    history: disk::{run_history, build_history_seeds},
}

pub fn find_target(name: &str) -> Option<&'static Target> {
    TARGETS.iter().find(|target| target.name == name)
}

//! The workers on the simulated disk, driven as the engine drives them.

mod backfill;
mod block_proofs;
mod boot;
mod fees;
mod follower;
mod follower_simulation;
mod harness;
mod operation;
mod read_errors;
mod restore;
mod retention;
mod retired_keys;
mod tile_backfill;

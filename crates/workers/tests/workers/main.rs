//! The workers on the simulated disk, driven as the engine drives them.

mod backfill;
mod boot;
mod harness;
mod operation;

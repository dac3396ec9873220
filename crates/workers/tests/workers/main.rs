//! The workers on the simulated disk, driven as the engine drives them.

mod boot;
mod harness;
mod operation;

//! Fault testing: Byzantine validators, a deterministic simulator, and scenarios on real processes.

pub mod behavior;
pub mod links;
pub mod scenario;
pub mod simulator;

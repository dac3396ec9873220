//! The procedures of `docs/operations.md`, on real processes.

mod alerts;
#[cfg(target_os = "linux")]
mod governance_keys;
mod health;
mod imported_keys;
mod monitoring;
mod network;
mod offline_recovery;
mod readiness;
mod runbook;
mod setup;
#[path = "../support/mod.rs"]
mod support;
mod validator_changes;
mod vote_exports;

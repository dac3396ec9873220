//! The load during a fault, in both transaction versions.

use std::process::{Child, Stdio};

use serde_json::json;

use super::{Workspace, parse_output};

/// The argument of `check --history`.
pub const HISTORY_FILES: &str = "sessions.history nonces.history";

pub struct FaultLoad([Child; 2]);

impl FaultLoad {
    /// Offers 300 tx/s in sessions, and as many without.
    pub fn start_processes(workspace: &Workspace, arguments: &str) -> Self {
        Self(["sessions.history", "nonces.history --no-sessions --seed 1"].map(|options| {
            let mut command = workspace.build_command(&format!(
                "load --accounts 1000 --rate 300 --warm-up 0s --json --history {options} {arguments}"
            ));
            command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
        }))
    }

    /// Every transaction must be confirmed, unless an overdue cancel of its own session has made the library abandon it. At
    /// most 1% may be.
    pub fn assert_outcomes(self) {
        let [sessions, nonces] = self.0.map(|process| process.wait_with_output().unwrap()).map(parse_output);
        for report in [&sessions, &nonces] {
            assert!(report["offered"].as_u64() > Some(0) && report["unresolved"] == 0, "{report}");
            assert_eq!(report["violations"], json!([]));
        }
        assert_eq!(nonces["confirmed"], nonces["offered"], "{nonces}");
        let cancel_latency = &sessions["cancel_latency_ms"];
        assert_eq!(cancel_latency["count"], sessions["offered_cancels"], "{sessions}");
        assert!(cancel_latency["max"].is_number(), "a cancel is unconfirmed: {sessions}");
        let [offered, confirmed] = ["offered", "confirmed"].map(|name| sessions[name].as_u64().unwrap());
        let max_cancel_latency_ms = cancel_latency["max"].as_f64();
        println!("{confirmed} of {offered} confirmed, max_cancel_latency_ms {max_cancel_latency_ms:?}");
        let causes = ["abandoned: unaccepted", "abandoned: omitted"];
        let abandoned_count: u64 = causes.iter().filter_map(|cause| sessions["causes"][cause].as_u64()).sum();
        assert_eq!(offered - confirmed, abandoned_count, "{sessions}");
        assert!(abandoned_count <= offered / 100, "{sessions}");
    }
}

//! The load during a fault, in both transaction versions.

use std::process::{Child, Stdio};

use serde_json::json;

use super::{Workspace, parse_output};

/// The argument of `check --history`.
pub const HISTORY_FILES: &str = "sessions.history nonces.history";
/// A cancel abandons its unaccepted predecessors after 400 ms, less one tick of the client.
const MIN_ABANDONMENT_DELAY_MS: f64 = 375.0;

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

    /// Every transaction must be confirmed. Only in a session, and only if a cancel was overdue, may an order or a
    /// payment end as `Refused` or `Expired` instead.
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
        let has_overdue_cancel = max_cancel_latency_ms >= Some(MIN_ABANDONMENT_DELAY_MS);
        assert!(offered - confirmed <= if has_overdue_cancel { offered / 100 } else { 0 }, "{sessions}");
    }
}

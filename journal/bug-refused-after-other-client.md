# A payment was `Refused` after another client of the process had it confirmed

**Found by:** Two model testers of the libraries, on the unchanged programs.

**Symptom:** A process submitted a payment to a client whose node was paused, and then to a second client, which confirmed it. The first reported `Refused`.

**Cause:** Whether a submission was the only one was decided when it began. A later one through another client did not change that.

**Fix:** `unsent.rs` keeps each open first submission, and a submission through another client marks it. Its refusal then gives `Unknown`, as that of a
resubmission does. A rule in the session was considered first, but it would miss version 1, and would resend to the paused node until the window ends.

**Test:** `transaction_that_another_client_has_confirmed_is_not_refused` in `crates/rpc/tests/end_to_end/partitioned_nodes.rs`.

**Cost:** One allocation and one map entry per first submission. A transaction that two clients submit, and that all nodes refuse, is `Unknown` in both.

**Later:** A model tester saw `Refused` and a confirmation from two clients that submitted 0.2 to 2 ms apart. In 500 such trials behind a logging proxy, each of the 378 `Refused` was for a refusal that the node had given
before the second submission began, and in 23 of those the program had not read it yet. That is the documented resubmission after `Refused`, and no library can exclude it while an outcome is on its way to the caller.

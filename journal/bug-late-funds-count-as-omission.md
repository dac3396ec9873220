# A transaction that got its funds late counted as omitted

**Found by:** A model tester of the exchange, on the unchanged programs.

**Symptom:** One user sent removals that no proposer could include, and was funded 300 ms later. Every proposer then counted as having omitted them, so an
honest one was skipped, and a censor kept its turns.

**Cause:** Admission [accepted those removals](bug-unpaid-removals.md), and the complaints took a later inclusion as proof that a transaction had been includable.

**Fix:** Admission refuses them. A payer can still lose and regain its funds, so a transaction that an audit resumes also counts as blocked until 16
heights above the committed one.

**Test:** `transaction_that_an_audit_resumes_was_not_available_to_earlier_blocks` in `crates/mempool/tests/pool/fees.rs`.

**Cost:** A proposer can omit such a transaction for those blocks without a complaint.

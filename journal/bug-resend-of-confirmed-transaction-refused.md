# A validator refused the resend of a confirmed transaction after a pause

**Found by:** A model tester of the RPC interface, on the unchanged programs.

**Symptom:** Three transactions of a session were confirmed while one validator was paused. On resuming, it answered the resend of the third with
`PredecessorMissing`, in 20 of 28 trials.

**Cause:** Only refusals for a fee or a nonce waited for a read barrier. This one came from the lagging state at once.

**Fix:** The call passes a barrier and searches the blocks, and answers `confirmed`, or `NodeBehind` or `ChainStalled` if it cannot tell. A subscriber of
confirmations is not delayed, because it gets the confirmation of a refused transaction anyway, and the libraries recover from an overload by that error.

**Test:** `a_lagging_node_denies_no_predecessor_of_a_committed_transaction`.

**Cost:** Without a subscription, `PredecessorMissing` takes a round trip to a quorum.

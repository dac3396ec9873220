# Damaged or foreign bytes were `expired`

**Found** by a model tester of the RPC server: the JavaScript walk-through paid twice after a flipped bit, or with a node of another chain.

**Cause.** The engine refuses an ended window before it checks the signature, and `sendTransactionAndWait` turned every such refusal into `expired`.

**Fix.** A negative verdict on bytes that the node never accepted verifies their signature. An upstream's claim that a window has ended counts only
once the node's own block time shows it.

**Test.** `an_upstream_cannot_end_a_window_early` and `bytes_with_an_invalid_signature_never_expire` in
`crates/rpc/tests/end_to_end/negative_answers.rs`.

**Cost.** One signature check, on a background thread, for each refusal for an ended window or a used nonce.

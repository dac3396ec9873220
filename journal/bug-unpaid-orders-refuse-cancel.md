# Unpaid orders got the cancel behind them refused

**Found by** a model tester of the clients. It needed no fault.

**Symptom.** Makers spent their free balance on one bid, submitted eight more, and cancelled a resting order. About 150 of 200 cancels got `PredecessorMissing`, with four endpoints and regional latency.

**Cause, by reading.** A stream that had to wait reported each blocked transaction as refused, also a cancel, and so did a stream with an abandoned entry. It was not traced further,
because the script passes since the [new rules](signer-order.md).

**Fix.** A blocked cancel waits for the resend of its stream, and an abandoned entry by itself refuses nothing.

**Test.** `checks/reproductions/unpaid-orders-refuse-cancel`, and `blocked_cancel_waits_for_the_resend_of_its_stream`.

**Cost.** None.

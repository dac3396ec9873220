# A TypeScript session recovers from expiries and signer failures

## Expiries without end

A session with 100 payments per second stopped confirming after an outage of 27 s. It abandoned a transaction only at the end of its window, so the oldest retained one always had 10 ms left, and expired before a block.

As in the Rust client, an expiry now also passes the overdue successors with under 1 s left. That margin doubles up to 4 s until a transaction is confirmed. A successor that a node has accepted is resent as soon as
its skip is signed; it used to wait for the resend timeout of up to 8 s, which exceeds the margin.

This client reissues no cancel. Never passing one would leave a session with many cancels blocked, and always passing one loses cancels that had enough time. So cancels keep their windows until two have expired without a confirmation.

## A failed signing of a skip

The failure was cached, so one timeout of a wallet blocked a cancel until its predecessor expired. The client now signs again with a doubling delay, which limits the prompts of a wallet to about seven per window.

## A cancel behind an unpaid run

The client learns that accepted transactions cannot pay only from its resend after 1 s, and then needs the verdicts of three nodes. The Rust client checks earlier and acts on one verdict, which is safe only with reissues.

[The gate](bug-typescript-passes-valid-cancel.md) has since added that check, and replaced the margin and the count of expired cancels.

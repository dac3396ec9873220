# One validator's gossip made accepted payments expire

**Found by** a model tester of the core.

**Symptom.** One Byzantine validator of four gossiped 8,000 costly transactions a second, each from a new account. Payments that honest validators had accepted expired.

**Cause.** Only honest origins kept to the admission window. A receiver let one origin fill 8/9 of the pool, and selection gave each account a turn, so the
flood's accounts took nearly every block. Three such origins could also use up the shared room for unverified gossip.

**Fix.** A receiver counts each origin's work in the pool and in its signature jobs, before it starts a job. An origin above its share waits unverified, and in order.
Selection gives each origin an equal share of the block first. Each shared limit of gossip now has a share:

| Resource | Bound | Share of one origin or peer |
|---|---|---|
| Unverified bytes | 128 MiB | What all have left, at most 32 MiB and at least 256 KiB |
| Work in the pool | Three admission windows | What all have left of two windows, and at least an equal share of one |
| Block | Its limits | Equal among the origins with pending transactions, doubled while space is left |
| [Relay upload](bug-gossip-relay-amplification.md) | Four times the accepted bytes | Equal among those that want more |
| Pull replies | 16 MiB/s | 4 MiB/s, and four replies per batch |
| Batches behind a gap | | 1,024, for 4 s |

**Tests.** `flooding_origin_gets_one_window_of_the_pool_and_resumes_in_order` and `accounts_of_a_flooding_origin_leave_each_other_origin_an_equal_share`.

**Cost.** The pool computes a transaction's cost at its insertion, not only at an upcoming proposer. While a flood keeps the window full, an honest
origin admits only its share of the saturated window.

**Measured** for this fix together with those of order, relays and block space. No run without an overload had a refusal.

| Run | Before | After |
|---|---|---|
| `predict`, 16 validators, 20,000 tx/s: p50 / p99 in ms | 310 / 423 | 311 / 423 |
| The same at 45,000 tx/s | 433 / 681 | 428 / 666 |
| `predict`, 7 validators, 90,000 tx/s offered: confirmed, mean of four seeds | 57.7% | 56.8% |
| `predict`, 4 validators with slow execution, 60,000 tx/s offered: goodput, mean of four seeds | 10,150 tx/s | 9,620 tx/s |
| `localnet`, 4 validators, 10,000 tx/s, a shared machine: p99 in ms of three runs | 490, 492, 435 | 444, 519, 415 |

For `predict`, "before" is cbbbf93, and "after" includes the other fixes of the time. For `localnet`, the two builds differ only in these fixes.

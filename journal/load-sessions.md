# Which predecessor the load driver names

The driver signs one second ahead, on several threads, for two million accounts. So the schedule assigns each transaction its `valid_from` and `after`, and the library
adopts the signed transaction, with a closure that signs skips. A trace may send one account through several endpoints, where a successor would arrive before the gossip of
its predecessor, so each endpoint has its own session.

The first version named the account's previous transaction until its window ended. Each refusal then cost a skip, even 20 s later, which a real client never sends. Now the driver counts each
account's unresolved transactions, and names none if there are none. Presigning knows no outcomes, and names only a predecessor of the last second.

Three alternating runs each: four validators with one core each, a surge from 5,000 to 70,000 tx/s for 6 s, through the library, on a shared machine with a load average of about 70.

| Variant | Goodput, tx/s | p99 if not refused, s | Fair-share cancel p99, s | Expired | Unresolved |
|---|---|---|---|---|---|
| Until the window ends | 38,100; 33,500; 38,100 | 2.7; infinite; 5.4 | 1.6; 4.0; 4.2 | 569; 3,520; 2,278 | 0; 38; 183 |
| **While unresolved** | 32,800; 37,000; 34,900 | 2.0; 2.4; 2.8 | 2.0; 2.1; 2.7 | 567; 646; 752 | 0 |
| Version 1 | 42,200; 34,100; 34,500 | 3.1; 1.4; 3.7 | 1.6; 1.3; 2.6 | 0 | 0 |

The first row's build was also ten minutes older in the library and the node, so the change may not explain the whole difference. An earlier pair of runs, 28,700 against 40,600 tx/s, had suggested
that the skips cost goodput. These runs do not confirm that: the difference is within the noise.

## The checker

`jonquil check` has its own statement of `after <= floor < valid_from`. That rule cannot show a client that assigns `valid_from` in the wrong order, so the history also has a sequence number for each
transaction, which must ascend along each session of the chain. It costs 42 bytes per transaction. A predecessor that is older than a gap in the blocks that were read is listed as unchecked.

## Order IDs

Quotes alternated between two IDs to recover from lost replacements. With a constant ID a lost replacement has no effect on later ones, and the same test limit of 4% failures at 1% loss holds. No random draw changed,
but figures of earlier releases include the renaming of each quote.

# An account stream cannot cross a long idle range without the index

**Found by:** A model developer of the scripts for open bugs, from a reading of the code and the journal. `idle-range-replay-times-out` reproduces it.

**Symptom:** With 2,000 idle blocks, 2,000 active ones after them and 10 ms per disk read, `watch account` failed after 34 s on a validator that
stored every block. With `rpc.account_index`, the first entry took 0.2 s.

**Cause:** No proof exists for the heights between two entries, so the stream is silent during its search. The library times out, and each new
subscription starts the search again.

**Possible fix, not tried:** Keep the progress of a search across subscriptions, or build the account index on every node. An unproven progress
message would let a faulty node hold a stream.

# A gossip flood expires transactions with a short window

**Symptom.** Two of seven validators run `relay-flood`, each uplink has 5 MB/s, and clients send 1,000 tx/s for 30 s with a validity window of 10 s.
The first run after the [session fix](client-sessions-library.md#a-session-that-never-recovered) lost 10%. In five runs of `gossip-flood-expires-transactions` on an overloaded machine,
13,370, 5, 53, 1,566 and 2,362 of 30,000 transactions expired, so two passed its limit of 1%. None expired in one run with `--control`.

**Probable cause.** Relays still allow [one burst of 32 MiB](bug-gossip-relay-amplification.md), which occupies such an uplink for almost 7 s. In the last four runs, all expiries
were in seconds 7 to 16 of the report, and the load then recovered although the flood continued. The run with 13,370 has no such record, so a session that does not recover is not excluded.

**Attempt.** Commits repay an honest debt in well under a second. A debt that has lasted for 1 s and through a commit is therefore limited by the recent refunds, and no longer by the 32 MiB.
A flood that draws the whole burst within that second still gets it.

**Test.** `relay_ends_a_burst_that_no_commit_repays_after_one_second`.

**Result.** In five simultaneous runs on a busy machine after that change, 0, 21, 5, 3,538 and 766 expired, so two still failed. That shows no certain gain, and the burst may not be the only cause.

## The limit grew with the gaps between commits

**Cause.** The recent refunds and the surplus decayed by a sixteenth per commit. When the flood or a busy host made commits rarer and larger, the same load gave a larger sum, up to the whole 32 MiB.
The flood so raised its own limit, which may be why runs either passed or lost seconds.

**Fix.** Both decay by time, with the 640 ms that 16 blocks take by default. An overdue debt is limited by the recent refunds themselves, and no longer by four times as much.

**Test.** `rare_commits_of_the_same_load_give_a_flood_no_larger_burst`. Without the fix the relay uploads 23.2 MB, against a limit of 15.5.

**Cost.** An honest origin whose debt outlasts a commit by 1 s is served by pulls once it owes about 2.5 s of the chain's load, beside the surplus.

**Status.** Open, because the script does not show a certain gain. It fails only on cores that are short of time. In four rounds side by side, the old and the new version lost nothing. With six clusters at once, the old one lost
7 to 39%, and the new one 0.4 to 11%, then at most 0.1% in four runs beside two controls, then 19 to 74% at a load average of 800, where it refused submissions before the flood had begun. The first second of a flood is still unlimited below 32 MiB.

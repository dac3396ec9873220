# Validators report a stall while they commit

**Open.**

**Found by:** A model tester with a record under faults, in 3 of 3 runs.

**Symptom:** One of four validators is killed, and two others lose their link. After about 8 s, forwarded votes keep the chain at 245 blocks in 10 s, against 25 at commit 8ed013ae. Both validators still refuse
every submission with `ChainStalled`, as they did at that commit. Only the third accepts.

**Cause, from reading:** The phase counts the peers with a direct link, and not those whose votes are forwarded.

**Test:** `checks/known_issues/stalled-while-committing`.

# A flood that all upstreams refuse took all of a follower's retries

**Found by** a model's reading of the retry budget, and shown by a unit test.

**Symptom.** With a faulty first upstream, a valid transaction was refused, because another client's transactions without a predecessor had used up the 200 retries a second.

**Fix.** A client whose retry has failed at every upstream is *failing* for 5 s. Failing clients have their own budget and earned retries, and get only what the others leave of the 200.

**Rejected,** by reasoning. A budget per client multiplies an overload by the number of clients. Without earned retries of their own, clients that failed in a real overload would stay at 200 tx/s.

**Test.** `flood_that_all_upstreams_refuse_leaves_retries_to_a_valid_transaction`. Its expected-failure version sent the flood and the valid transaction as one client and signer, which nothing tells apart. It now has
two clients, and fails without the fix.

**Cost.** Each kind of client can save 4,096 earned retries. Over 200 new addresses a second still [exhaust the budget](bug-floods-without-a-fix.md).

# A failover from a stalled endpoint refused queued payments on an idle network

**Found by** a model tester of the clients' records.

**Symptom.** The active endpoint answered `NodeBehind`, and the first answer of its successor took over 400 ms, for a fee hold or a new distant connection.
All other queued payments failed with `QueueFull`.

**Cause.** After a stall, the successor gets one transaction on trial. The router took that closed window for an overload, and shed the queue.

**Fix.** Nothing is shed during a trial, which the answer or its timeout ends.

**Test.** `slow_first_answer_after_a_stalled_node_causes_no_refusal`.

**Cost.** Queued transactions wait for that answer, at most until the next failover.

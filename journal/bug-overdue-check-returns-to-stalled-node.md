# A transaction waited at a stalled node while the others served out their suspensions

**Found by** a model that ran the simulator with `--sessions` (seed 726 with 4 to 7 validators), and reproduced in the router's own tests.

**Symptom.** A node accepted a session's order and cancel, and then answered `ChainStalled` for 25 s. The chain and four other endpoints were healthy, but the cancel expired.

**Cause.** Those endpoints were suspended when the node failed, so its transactions did not move. The check of an overdue transaction used only available endpoints, and otherwise the same node.
After repeated outages a suspension lasts 30 s, which is longer than the default window. In the simulator, every request for a node's region failed, which kept the endpoints suspended.

**Fix.** Without an available endpoint, the check goes to a suspended one whose last probe has shown progress. In a stall of the chain none has, so that causes no further sends.

**Test.** `transaction_at_a_stalled_node_reaches_a_recovered_one_during_its_suspension`. Without the fix the transaction has no outcome after 10 s. The TypeScript client has no such check, and was not tested for this case.

# Accepted batches waited in a backlog at long block intervals

**Found by** a model tester of the core.

**Symptom.** With a block every 400 ms, batches of 100 orders were accepted faster than blocks could take them.

**Cause.** The admission window followed the speed of the machine. It ignored that a block has a limit on its cost, its bytes and its count.

**Fix.** Each transaction also has a block space, the largest of those three fractions. The window is limited to the work with which the recent mix of transactions
fills the blocks that are proposed before a commit returns the credit. This is admission policy, and no rule of validity.

**Test.** `block_space_limits_the_window_of_costly_transactions`.

**Cost.** Above a block interval of 800 ms the window is one block, which is not free again until its commit. A steady load is then refused somewhat before the blocks are full.

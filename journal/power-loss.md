# A power loss of all validators

## Question

Is every confirmation still in the chain after all validators lose power under load? The vote log, the segments and the index have changed since the last such test.
A kill on one machine keeps the page cache, so this needs four machines that drop their unsynced writes, and a fifth for the client's record.

## Answer

Yes, in one run of commit 56992fd at 10,000 tx/s. All four lost power at about height 374, and were active about 3 s after their restart. `jonquil check` found all 319,272 confirmations at their heights
with their receipts, and none of the 1,150 expired transactions. 29,578 submissions were refused. The run did not include a replay from genesis or torn writes.

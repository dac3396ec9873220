# A power loss of all validators

## Question

Is every confirmation still in the chain after all validators lose power under load? The vote log, the segments and the index have changed since the last such test.
A kill on one machine keeps the page cache, so this needs four machines that drop their unsynced writes, and a fifth for the client's record.

# Aligned blocks on 100 machines

## Question

Which block interval gives 100 validators the lowest p99 on ordinary links, on four cores and on two? `predict` gives 299 / 393 ms for aligned blocks of 40 ms, but it models neither TCP nor
the cost of a packet. Sixteen validators on one machine have a sixth of the votes and of the batches, which are what shorter blocks double.

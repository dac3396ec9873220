# A session with frequent cancels never left an endpoint that dropped its transactions

**Found by** a model tester of the clients.

**Symptom.** The first of two endpoints answered `pending` and dropped the transactions. With an order and a cancel every 500 ms, 60 of 60 orders and 16 cancels expired, and the cancelled order stayed open.

**Cause.** A fee check goes to the stream's own endpoint, every 75 to 300 ms. A loss that it found was handled like one that another node had found: the stream moved to the endpoint of the check, which
was the same. That gave each transaction a new attempt, so none ever became overdue, and it used up `max_send_count`.

**Fix.** The transactions of the check, which the node has just accepted again, keep their attempts. Only the successors that the check did not carry are resent.

**Rejected by reasoning.** Counting that loss toward a suspension: an honest node drops the successors of an unpaid transaction too.

**Test.** `fee_checks_do_not_delay_the_failover_from_a_dropping_endpoint`, `loss_in_a_fee_check_resends_only_the_unchecked_successors`, and `checks/reproductions/one-dropping-endpoint-expires-cancel`.

**Cost.** None.

# Floods that no admission rule ends

These keep their expected-failure tests. The arguments are reasoned, not measured.

## Many addresses

`flood_from_many_addresses_leaves_credit_to_a_payment` sends 201 valid, funded payments from 201 addresses and signers, to a node that can admit about 80 before the timeout. The node sees no difference between
them but their order, which the flood chooses. Any rule must refuse about 120, and exchanging the honest payment with a refused one gives the same input. Serving the newest first would pass the test and fail its mirror image.
The reads of `calls_of_many_addresses_that_wait_for_a_height_leave_a_share_to_another_client` are alike: a larger reserve, or evicting the largest holder, only raises the number of addresses from 33 to the number of entries.

Only an identity with a cost separates them: a token at the [proxy](../deploy/haproxy.cfg), or an auction of fees, which is a new rule of the chain.

## Transactions that never pay

A minimum window would pass `transaction_whose_window_misses_the_blocks_is_refused`, and leave the [flood](bug-free-post-dated-flood.md) free. A sender can post-date 130,000 transactions with ordinary windows in one session, and
supersede them all for one fee, or move its balance away before they are valid. Both are documented uses, which look like any scheduled payments at their admission. Only a prepaid fee would end it, and that breaks those uses.

## A slow reader of a very large result

A result that exceeds the limits on buffered bytes needs the one exempt buffer. A second one either waits, or closes the first reader's connection, and then two honest slow readers can close each other's for ever.
So no timeout fixes `reader_at_the_minimum_rate_blocks_no_other_exempt_value`. Encoding every such result in windows, as blocks and history pages are, would. That was not tried.

# A refused transaction gets no confirmation on its connection

The manual said that each transaction sent on a subscribed connection is registered. A model tester saw 955 that the node had refused commit through another node, without a notification.

The code was kept, and the manual now excludes a transaction that gets an error. Most refusals precede the signature check, so a registration would let anyone fill the tracker
with forged bytes, and its evictions disconnect subscribers. In an overload it would also add state for exactly the work that the node sheds. The error tells the caller to submit again, and
that call registers the transaction or returns its confirmation.

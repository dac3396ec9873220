# The released library could not decode `PredecessorMissing`

**Found by** a model tester of the clients.

**Symptom.** The library of cbbbf93 sent a transaction that was held for its fee, and a later one overtook it. It failed to decode the response, with the results of all other transactions of that call.

**Cause.** [An earlier fix](bug-unpaid-orders-refuse-other-signer.md) gave such a transaction the new error `PredecessorMissing`, also in a call without `predecessors`. That library decodes the name as a closed enum.

**Fix.** Only a call with `predecessors`, or a connection with the option `predecessorErrors=true`, gets that error. Others get `RateLimited`, with the same message and the same `retry`.
The current library sets the option, which an earlier node ignores. `NodeBehind` would be wrong: the released library then moves the stream to another node, and resends the overtaken transaction.

**The same mistake elsewhere.** A comparison of the serialized structs and enums of `api`, `types`, `exchange` and `state` with cbbbf93 found no other new enum value. `getEvidence` has two new members,
which that library ignores. `Committee` refuses unknown members and has a new one, but no response has it as JSON.

**Test.** `a_client_from_before_predecessors_gets_an_error_that_it_can_decode`, and `checks/reproductions/old-library-rejects-predecessor-missing`.

**Cost.** The released library takes `RateLimited` for an overload of that node, for 1 s.

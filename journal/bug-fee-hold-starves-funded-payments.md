# Unpayable transactions made the library refuse funded ones

**Found** by a model tester of the RPC fixes: with 200 unpayable transactions a second, a client refused up to half of its 4,000 funded ones with
`QueueFull`.

**Cause.** The fee hold, which then lasted at least 500 ms, delays the answer to a whole call. The library took any answer later than 300 ms for a full
socket, and shrank its window.

**Fix.** A confirmation that precedes the answer of its call shows that the node reads its socket. The library then allows answers 1 s, unless the
node has refused something for lack of capacity. Ending the hold of a mixed call early lost, because that refuses a user who has just been paid. The read barrier
has since shortened the hold: with that load, the earlier library has all 40,000 funded payments confirmed, where it had refused about half.

**Test.** `answers_that_the_only_node_holds_for_a_fee_cause_no_refusal` in `crates/client/tests/routing/main.rs`.

**Cost.** On such a connection, the library notices a real overload up to 1 s later.

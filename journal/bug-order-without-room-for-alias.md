# A failed replacement without room for its alias cancels the order

**Found** by a model that compared the documents of two releases: this known issue had become a rule.

**Symptom.** A replacement with a new ID fails, or its batch aborts. The receipt says only that, but the order ends as `cancelled`. It needs a fifth signer with an alias for that order,
a third order with that alias, or a state above 125% of its limit.

**Cause.** A signer that does not wait for the receipt cancels the new ID next, which reaches the order only through an [alias](bug-replacement-chain.md). Their number is bounded.

**Tried.** Under rules version 6, the order stayed without an alias. The expected failure then passed, and the two tests of the present rule failed. Nothing on the chain then links the new ID to the order, so it stays open after its confirmed cancel.
[Former IDs](former-ids.md) do not cover that: the library stops stating one at the receipt, which its caller may not have read, and other clients state none.

**Why it stays open.** A signer that has read the receipt and one that has not send the same bytes up to the failure. Serving both needs a stored link for each failure, so any bound on the state or on the work of a fill breaks one of
the two promises. Higher bounds only move the case. An open order is the worse error. A replacement that keeps its ID, the default, needs no alias.

**Test.** `aborted_batch_without_room_for_an_alias_keeps_its_order` is the expected failure.

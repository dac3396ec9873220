# In a stall, every read failed although a current endpoint served it

**Found by** a model tester of the clients' records.

**Symptom.** Five outdated endpoints preceded the current one, which had refused a submission with `ChainStalled`. Each read raised `NodeBehindError`.

**Cause.** That refusal suspends an endpoint until it shows a new height, which a stall never brings. After four faulty answers, a read went on only to the
best-ranked endpoint, and only if that was not suspended.

**Fix.** It goes on to any endpoint that answers and has shown the required height.

**Test.** `current_endpoint_serves_reads_while_it_is_suspended_for_a_stall`.

**Cost.** A read that fails may try more endpoints first.

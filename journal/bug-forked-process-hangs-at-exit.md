# A forked worker could hang when it freed its parent's client

**Found by** a model developer: `test_forked_process_shares_no_cache_with_its_parent` timed out once on a loaded machine.

**Cause.** The child's stack showed it waiting for a mutex in the deallocation of the inherited client. That drop wakes the parent's tasks, which takes a lock of their
runtime. A thread of the parent had held it at the fork.

**Fix.** A forked process leaks the inherited clients, streams and task handles, as it already did their runtimes.

**Test.** `test_forked_process_frees_the_client_of_its_parent_without_its_runtime`.

**Cost.** That memory stays allocated in the child.

# A full disk made a node delete a sound index

**Found** by a model tester of the storage. With room for only two more files, confirmed payments were not found until the disk had space again.

**Cause.** The LSM library replaces its pointer file through `tempfile`, whose errors keep the kind but not the error number. Only the number was
tested, so `ENOSPC` counted as damage.

**Fix.** An error without a number is classified by its kind.

**Test.** `exhausted_resource_is_transient_also_when_a_library_has_wrapped_its_error` in `crates/rpc/src/index/store_tests.rs`.

**Cost.** None.

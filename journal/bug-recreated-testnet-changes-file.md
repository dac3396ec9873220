# The changes of a test network outlived its height file

Found by a model tester of the operator's tools.

**Symptom.** After a `testnet` was recreated, reads failed although `CHAIN_ID.height` had been deleted as documented.

**Cause.** The change proofs of the old chain stayed in a second file.

**Fix.** On a test network, a missing height file discards them. Its keys are public, so the proofs protect nothing. On any other chain they keep retired keys from showing a
false state, and only the user deletes them; the error names both files.

**Test.** `deleting_the_height_file_forgets_the_changes_of_a_test_network`.

**Cost.** None.

# The orders of a killed market maker stayed open

**Found by:** A model tester of the clients, on the unchanged programs.

**Symptom:** A second process for the same account kept them open.

**Cause:** An account has one deadline, and every process renewed it.

**Fix:** The example waits for a pending deadline at its start, follows the account's transactions, and stops when another process sets one.

**Test:** `test_second_process_does_not_renew_the_deadline_of_the_account` in `python/tests/test_market_maker.py`.

**Cost:** One process per account, and a restart waits up to 5 s.

# Two arguments of 0 raised `InvalidParamsError` in Python

**Found by** a model tester, in the client's code.

**Symptom.** `get_block(0)` and `get_account_history(address, limit=0)` raised `InvalidParamsError`, where docs/python.md states `ValueError`.

**Cause.** The binding checked only the integer types, and the node refused the values.

**Fix.** The binding checks both arguments.

**Test.** `test_invalid_arguments_name_the_cause`.

**Cost.** None.

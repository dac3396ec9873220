# Two arguments of 0 raise `InvalidParamsError` in Python

**Found** by a model tester, in the client's code. In `python-zero-arguments`, `get_block(0)` and `get_account_history(address,
limit=0)` raise `InvalidParamsError`, where docs/python.md states `ValueError`.

**Cause.** The binding checks only the integer types, and the node refuses the values.

**Possible fix, not made.** Check both arguments in the binding.

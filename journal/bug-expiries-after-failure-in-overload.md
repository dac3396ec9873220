# Transactions reach the end of their window after a failure in an overload

**Found** in the 5-minute benchmark with a random load. `expiries-after-failure-in-overload` shows it in `predict`: when 5 of 16
validators freeze in an overload, 11 of 657,258 transactions have no outcome at the end of their 30 s window. Without the freeze
none has. A run of 18 s with windows of 10 s had 838.

**Cause.** Not isolated. It needs the failure as well as the overload, which fits [an overtaken
transaction](bug-overtaken-transaction-not-resent.md).

**Why it stays open.** No fix was tried. If that is the cause, a resend would break the signer's order.

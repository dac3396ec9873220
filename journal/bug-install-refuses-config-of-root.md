# `genesis install` refused a file of root with mode 640

**Found by:** A model tester of [the fix for the readers of a replaced file](bug-install-locks-out-config-reader.md), of which it was a regression.

**Symptom:** The node's user owned the home and was in the group of `config.toml`, which root owned. The command failed with "Permission denied", although no reader could lose its access.

**Cause:** A file that the user could neither give its owner nor write was replaced only if everyone could read it.

**Fix:** It is also replaced if root owns it, the mode lets the owner read, and the new file has the same group and neither has an ACL. As in e1ff64c6, the user then owns it.

**Test:** The script `install-refuses-config-of-root`, which needs root.

**Limit:** The command still refuses a file that the user may not write and not everyone may read, if it has an ACL or its directory has a default one. A rename could change its readers.

# A backup of hard links shared the lock of its running node

**Found by:** A model tester of the operator's tools, on the unchanged programs.

**Symptom:** `check --home` and `recover blocks --from` refused a `cp -al` backup with `another process is using this data directory` while the original ran. A command that read the backup also kept the node from starting.

**Cause:** The lock belonged to the inode of `data/lock`, which both directories had.

**Fix:** A writer also locks the directory, which cannot be linked, and a reader locks only that. A writer still locks the file, because two writers would change shared segments and the vote marker.
A reader also locks an empty file, which is what a running node of an earlier version has.

**Test:** `backup_of_hard_links_can_be_read_but_not_changed_beside_its_node`.

**Cost:** On NFS the lock of a directory is local, so a reader on another machine no longer notices the node. A backup still shares the lock with a node of an earlier version.

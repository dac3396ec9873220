# `recover blocks` copied nothing that the archive had lost

**Found by:** A model tester of the operator's tools, with `checks/reproductions/recover-blocks-skips-lost-archive`.

**Symptom:** With a lost archive, or with objects that returned `EIO`, the command imported 0 heights and exited with 0. It also did so on a home without any block.

**Cause:** It counted every height of `data/archived` as held, and never opened the archive.

**Fix:** It reads each bundle for which the source has a height, and probes the others. It imports those that no archive returns. If an archive leaves that open, it imports the rest and exits with 1.
A probe alone would miss a bad sector inside an object. A home without a block is an error.

**Tests:** `search_for_lost_heights_reads_the_archive_and_fails_without_an_answer`, `import_copies_the_heights_that_the_archive_has_lost`, and the script.
Its mode `--unreadable` first injected the errors only into the nodes, so that the command rightly found the files intact. It now injects them into the command too.

**Cost:** The command needs the archives and their credentials, and makes at least two requests per archived bundle.

**Regression:** One refused read first discarded every loss that the search had found. A model tester of this fix showed that with `recover-blocks-ignores-losses-beside-one-failure`. The search now decides each bundle by itself.

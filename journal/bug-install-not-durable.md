# An early power loss emptied `genesis.json`

Found by a model tester of disk faults.

**Symptom.** All validators lost power soon after `genesis install`, and none started again.

**Cause.** `genesis.json` and `config.toml` were written in place and without an fsync.

**Fix.** Every file that a start reads is written to a temporary file, fsynced and renamed, and its directory is fsynced. The file keeps its mode and owner, and a symbolic link its
target. The same applies to `validator.json`, a genesis directory, the copied state file of `testnet`, and the creation of the home.

**Test.** `home_file_is_replaced_atomically_with_its_mode_and_its_symbolic_link`. It cannot observe the fsyncs; a run on an emulated disk that loses unsynced data covered those.

**Cost.** Two fsyncs per file. The directory of `config.toml` must be writable for `genesis install`.

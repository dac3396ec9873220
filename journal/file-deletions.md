# Every call that deletes, truncates or replaces a file

Only retention and `recover prune` may destroy intact data. A model searched the workspace for removals, renames, and opens that create or truncate,
and read each caller. Tests and fuzz targets, which work in temporary directories, are left out. Paths are below `crates/`.

## The data directory

| Call | File | Why nothing is lost |
|---|---|---|
| `BlockReader::remove_blocks_below` | Sealed segments | Retention. It keeps the history of both checkpoints, and does nothing while one is unreadable |
| `remove_segments_below` | Sealed segments | `recover prune` |
| `CheckpointStore::finish_checkpoint` | Older checkpoints; one of the same height | A durable checkpoint of at least their height exists, and the block log has reached it |
| `CheckpointWriter::abort_file` | `*.tmp` | It is incomplete, and a restore has replaced its state |
| `prepare_directory`, `FrameWriter::create_temporary` | `*.tmp` | Nothing in it is acknowledged before its rename |
| `relink_files` | Checkpoints | Two renames of one file. A start completes an interrupted pair |
| `recover_segment`, `rewrite_small_file` | Segments without an index, `validators.dat`, `evidence.dat`, `chain.id` | The copy has every byte, valid or not. A failed read ends the start before the rename |
| `UnsealedSegment::seal_files` | A segment without a complete commit | Its intact undecided bodies are durable in the next segment |
| `BlockLog::open_log` | An index without its segment; the shorter of two indexes of one segment | It has only offsets |
| `SegmentRange::write_index` | A damaged index | The same, and its readable entries are kept |
| `start_segment`, `BackfillWriter::create_segment` | A new segment | Its sequence is above every stored one, except that a postponed rotation replaces its own partial copy |
| `ChangeProofStore::insert_proofs`, `EvidenceStore::insert_evidence` | `validators.dat`, `evidence.dat` | The new list extends the valid entries. A start has copied a damaged file to `*.damaged` |
| `bind_chain` | `chain.id` | Only if it is missing or damaged. The genesis determines it |
| `VoteLog`: creation, each start, rotation, `recover vote-log` | `votes.log` | The last frame is the whole state. A log that is damaged or of another key is copied to `replaced-votes-*.log` first |
| `VoteMarker`: rename and removal | `votes.marker/*` | The durable log refers to another marker, and records any rollback that the old one showed |
| `FileSystemDisk::open_exclusive` | `lock` | It is empty |
| `rpc/src/index`: `remove_indexes`, compaction | `index/` | It is derived from the block log. Only the names of this chain's indexes are removed |

## Other files

| Call | File | Why nothing is lost |
|---|---|---|
| `node/src/home.rs`: `replace_file` | `config.toml`, `genesis.json`, `validator.json` | The operator's command writes them, atomically. A home of another chain is refused |
| `write_genesis_state`; `cli/src/testnet.rs` | `genesis.state` and its links | The genesis names its root, and a directory of another chain is refused |
| `types/src/key_file.rs` | Key files | Never replaced: they are opened with `create_new` |
| `write_json_file`, `write_text_file`; `workload/src/{history.rs,report}`; `chaos/src/scenario/report.rs` | Changes, approvals, checkpoints of validator sets, reports | The user names the output. The CLI and Python refuse a key file |
| `cli/src/change_store.rs`, `cli/src/number_store.rs` | A client's change proofs and numbers | Under a lock, and only with a longer history or a higher number |
| `cli/src/launcher.rs` | The account count; the directory of a `localnet` without `--data-dir` | Test networks. That directory is documented as temporary |
| `chaos/src/scenario/scripts/restarts.rs`; `scripts/benchmark-*` | Data directories | Injected faults and clean-up, in homes that the same run created |

## Removed

| Call | What it destroyed |
|---|---|
| `BlockLog::discard_commits_above`, and the removal of skipped checkpoints at a start | [Every block above the replayed height](bug-start-deletes-intact-blocks.md) |
| The copy of a file up to its first invalid frame | The rest of the file, after [damage](bug-damaged-frame-truncates-segment.md) or a [failed read](bug-read-error-truncates-segment.md) |
| The manual's advice to delete `data/blocks` and `data/checkpoints`, or a segment index | [The only copy](bug-replay-from-genesis.md) |

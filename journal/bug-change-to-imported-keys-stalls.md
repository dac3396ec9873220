# A change to imported keys stalled the chain for good

**Found by:** A model tester of the operator's tools, on the unchanged programs.

**Symptom:** A change replaced three of four validators by homes of `init --import-key`. They stayed `recovering`, and `recover vote-log` needed two exports of the new set, which had one.

**Cause:** A key without a vote log may have voted, so it waits for a quorum of others. Nothing told `propose` about such keys, and nothing could state that one had never voted.

**Fix:** A record states `lacks_vote_log`, under its signature. `validators propose` and `genesis assemble` refuse more than `f` such new validators.
`recover vote-log --unused-key` rebuilds a log without the usual number of exports.

No automatic way out is safe: three homes that never voted equal three that committed blocks without the fourth and then lost their disks. So the operator's statement is
needed, and the command limits what a false one can do. It refuses if any export or the home shows a quorum in the epoch, and the log starts after round 0, the only round
that is reachable without one. A command that only wrote an empty log was rejected, because it would have let a key vote twice in round 0.

**Test:** `crates/cli/tests/operations/imported_keys.rs`.

**Cost:** Earlier releases cannot read the record of an imported key. A record of an earlier release, or one whose home was lost after it was signed, is not refused.

# A vote export answers a nonce of the rebuilt home

## Problem

`recover vote-log --from *.votes` counted a file that was left from an earlier rebuild. That validator may since have taken the only remaining lock of a
committed block, so the rebuilt validators could fork the chain. A model tester found it by reading. The tests reproduce the acceptance, not the fork.

The signing state of an old export cannot be told from that of a validator that lags. The command is offline, and the disk that it rebuilds is lost, so
no input shows that the chain has continued.

## Options

| Option | Result |
|---|---|
| Times in each export: refuse one that predates the last block of another exporter or of the home, is 24 hours old, or is ahead of the clock | Released in da41a81. A complete set of old exports passed within the 24 hours. Each of its four checks was added for one more case, and all trusted the operators' clocks |
| The modification time of the home as the time of the loss | It refused current exports in five tests, and a home that was restored with its times passed any |
| A nonce in the memory of one command, which waits for the exports | Not built. It needs no argument about backups, but the command would have to run for as long as a third of the operators need to answer, and an interruption would make all of them export again |
| **A nonce in the data directory** | Chosen. It replaces all four time checks |

## Why it is enough

The rebuild needs exports that follow this key's last signature. An export that signs the nonce follows the nonce's creation, so the nonce must not
survive a signature:

- Every signature follows a write of the vote log, and the first write of each process revokes the nonce durably before it. That covers the node, a
  rebuild and an adoption in one place.
- A backup from between the request and the rebuild would bring the nonce back. The nonce therefore hashes the inode number and the birth time of its file,
  as the [vote marker](vote-log-copies.md) does, and the revocation truncates the inode, which a backup of hard links shares.
- A repeated request first kept its nonce, to spare the others a second export. A model tester moved a home with an open request, let the copy vote, and
  returned to the original, whose old exports then counted. Each request now has a new nonce.
- Exports are public, so without a signature anyone could write a new nonce into an old one. The validator key signs the whole export.

A snapshot of the volume from that interval keeps the file's identity. The runbook deletes `votes.nonce` with the marker after such a restore.

## Cost

One more exchange between the operators: the lost homes send requests before the others export. One export answers any number of requests.

The tests are in `crates/cli/tests/operations/vote_exports.rs`.

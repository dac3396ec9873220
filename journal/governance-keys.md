# Governance keys

## Problem

The voting key is plain hex on a networked machine, and the same key approved set changes, listings and issuers. Chains, genesis files and change proofs that exist must keep their hashes,
and released clients must keep following a chain that uses no new key.

## Options

| Question | Option | Verdict |
|---|---|---|
| Where the key is stored | In the exchange's state, as a setting | Rejected. Approvals are checked before execution and by clients that have only change proofs, and the state of a pending height is not known |
| | A new field in every encoded validator | Rejected. It changes every chain ID |
| | In the set, with a list after the validators only if one has a key | **Chosen** |
| How a change assigns it | A third kind of change, beside keys and parameters | Rejected. An added validator would approve with its voting key for one epoch |
| | Version 2 of the change, marked by an epoch of `u32::MAX` | **Chosen.** Epochs end at 4,000, so the two encodings cannot collide. `ValidatorChange::new` selects version 1 while the set allows it |
| Who replaces it | Any quorum | Rejected. A record is signed by the voting key, so a thief could hand the other operators "a new address" that drops the governance key |
| | A quorum that includes the key being replaced | **Chosen** |
| What a proof has | The certificate, as before | Rejected. A quorum of stolen voting keys could certify a block with an unapproved issuer, and followers execute a certified block without judging it |
| | Also the approvals | **Chosen.** A proof of 100 validators grows by 4.4 KB, and costs a second batch of 67 signatures |

## Details that a first design missed

- The consent rule first matched validators by voting key. A thief can make a record with a fresh voting key under the old name, which looks like an ordinary rotation, so the second rule matched names too.
  A test then dropped a key with the name `Validator-0` for `validator-0`. Ignoring case would leave look-alike letters, so the rule now ignores names: a change that adds any validator needs every governance key that it drops.
- An approval signs the change and not the signer's index. With one key in two validators, one signature would count twice, so all keys of a set are distinct.
- A set with a governance key must refuse version 1, or the proof without approvals remains available.
- Only the new key can undo its assignment. `submit` therefore requires its signature. That is no rule of the chain, since it protects only the operator itself.
  At first it skipped added validators, and so every rotation of a voting key. A genesis has no such check beyond the address checksum.
- `sign` wrote the approval before it rendered the change, so settings that it could not decode left an approval of something never shown. It now renders first.

## Limits

A quorum can still remove any validator, which is also the remedy for a lost key. A quorum of voting keys can still stall or fork the chain, and show a client a false state root.
`vectors/changes.json` has 29 cases, on which the Rust implementation and the separate Python verifier agree.

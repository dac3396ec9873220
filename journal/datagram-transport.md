# Datagrams with parity between regions

## Problem

On 100 machines with an MTU of 1,500 the p99 was 1,210 ms without loss, 1,650 at 0.1% and 8,200 at 1%, against 438 on ideal links. Relays rotate,
so each connection is idle between bursts, and TCP restarts from ten packets. Each loss then costs a further round trip, and a block depends on
about 600 messages between regions.

## Options

| Option | Verdict |
|---|---|
| TCP with BBR between regions | Measured, and kept as the fallback. It halves the p99, but rounds still fail |
| QUIC datagrams with `quinn` | The plan. An earlier probe delivered within 6 ms of the link's delay at 1% loss. Not built into the node: see below |
| Datagrams keyed by the TLS connection, through `quinn-udp` | Built |
| Datagrams inside a region too | Not kept: see "Inside a region" |

**Why not QUIC.** This was reasoned from `quinn`'s interface; only the last point was measured, by the earlier probe.

- It does not report which datagram was acknowledged. If UDP were blocked during a run, votes would be lost until a timeout, and an inbound quota could only drop.
  Own acknowledgements repair both, but then supply the round trip and the loss too, and QUIC would only encrypt.
- It packs small datagrams into one packet, so the copies of a vote would be lost together.
- It needs a second handshake, which anyone can start. With exported keys, a stranger's packet costs one lookup.
- A one-packet message cost 17 µs at both ends together over a `quinn` stream, and 4.7 over encrypted UDP.

The price is an own packet format. It uses ChaCha20-Poly1305 from `ring`, with a key per direction and the packet number as nonce. The first draft had
AES-GCM, whose limit of packets per key would have needed key updates.

## Design

- **TCP stays the reliable path.** A frame that is unacknowledged after a round trip and 50 ms is sent again over TCP, with its number. The engine therefore sees
  reordering, but no new loss or duplicate. Fallback, backpressure and the overflow of the congestion window are all that one mechanism.
- **A link belongs to a connection,** and runs on its channel's thread. A first sketch gave all datagrams a thread of their own; deduplication, the end of a session and
  the order of change proofs would each have crossed threads. The remaining extra thread only sorts packets, because a default socket buffer holds about 2 ms at 1 Gbit/s.
- **Change proofs are a barrier:** frames take TCP until the proof is acknowledged. The engine needed no rule about epochs.
- **The window starts open, and ignores random loss.** It shrinks at loss with a standing queue, or above 12% loss. It is not tied to the admission credit, which already bounds the mean rate.
- **Packets have at most 1,232 bytes.** Probing for 1,452 would save 15% of the packets between regions, and was not built.

## What went wrong

| Mistake | Found by | Fix |
|---|---|---|
| A window below the size of every frame never reopened, since nothing was acknowledged | The bottleneck test | A refused frame triggers probes |
| A peer's first packet could reach an event loop before its connection, and caused a panic | 4 of about 20 starts of 16 validators; no test with two nodes | A bounds check, and a test |
| Each link could decode only its equal share: 5 times a second with 99 peers, too little for a hot origin | Review | A common pool beside the shares |
| Parity followed the losses per acknowledgement, so scattered loss in a large frame multiplied every vote | Review | The receiver reports consecutive losses |
| Test harnesses reserve a port range by binding its first UDP port | Reading them | A node whose UDP port is taken warns and uses a random one, which its peers learn |

## Measurements

`scripts/benchmark-links`: 16 validators, 20,000 tx/s and 3 ms of jitter, in single runs of 14 s on one otherwise idle virtual machine with 32 cores and no AVX-512 IFMA.
Times are p50 / p99 in ms. *Late* is the share of packets that the emulator delivered over 2 ms late. Upload is a multiple of the transaction bytes.

**Datagrams by themselves,** with one relay per group. The host withheld much CPU time in the first two runs, so they are no usable controls.

| Transport | Links | Latency | Failed rounds | Cores | Upload | Late |
|---|---|---|---|---|---|---|
| TCP, initial window 1,000 | Reference, no loss | 651 / 1,622 | 0 | 1.13 | 1.28 | 39% |
| The same | Uneven, no loss | 430 / 717 | 0 | 1.04 | 1.18 | 20% |
| TCP, CUBIC | Uneven, 0.1% | 459 / 1,507 | 3 | 1.01 | 1.28 | 8% |
| TCP, BBR for bulk between regions | Uneven, 0.1% | 381 / 827 | 2 | 1.02 | 1.21 | 6% |
| TCP, BBR for both channels between regions | Uneven, 0.1% | 379 / 745 | 2 | 1.03 | 1.21 | 7% |
| Datagrams | Reference, no loss | 424 / 782 | 0 | 1.12 | 1.29 | 15% |
| Datagrams | Reference, 1% | 412 / 766 | 0 | 1.12 | 1.29 | 14% |
| Datagrams | Reference, 1% in bursts of five | 379 / 582 | 0 | 1.10 | 1.35 | 5% |
| Datagrams | Reference, 5% at one site | 360 / 586 | 0 | 1.12 | 1.31 | 5% |
| Datagrams, fallback to CUBIC | Reference, UDP blocked at five | 371 / 610 | 0 | 1.08 | 1.25 | 5% |
| Datagrams, fallback to BBR | The same | 367 / 573 | 0 | 1.06 | 1.25 | 4% |

With datagrams, the p99 follows the machine's lateness and no longer the loss.

**With two relays per group.** Every transaction was confirmed, and no round failed. The control has datagrams too. The runs of one line followed each other; *withheld* is
the CPU time for which the machine waited for its host during them.

| Topology | Control | Other runs | Late | Withheld |
|---|---|---|---|---|
| Reference | 412 / 651 | No loss: 342 / 498. 1%: 346 / 512 | 7-21% | 106 s |
| Reference | 367 / 586 | 0.1%: 344 / 532. 1% in bursts: 377 / 598 | 7-13% | 104 s |
| Uneven | 326 / 504 | No loss: 317 / 485. 1%: 326 / 475 | 5-6% | 57 s |
| Uneven | 338 / 502 | 0.1%: 336 / 532. 1% in bursts: 342 / 553 | 8-9% | 117 s |
| Reference; uneven | 326 / 451; 303 / 446 | | 4-5% | 4 s |
| Reference | | 5% at one site: 514 / 971. UDP blocked at five: 430 / 766. 200 Mbit/s: 428 / 688, and a CUBIC download kept 100 Mbit/s | 10-30% | 194 s |

Each p99 is at most 1.10 times the control of its line, but 1.07 to 1.33 times the best control, which had the only quiet minute. The target of 1.15 is therefore
not shown, and needs a quiet host. Bursts are the worst case: 1.5 to 1.9% of the frames were sent again over TCP, against 0.1 to 0.3% at random loss, probably because each link
must first meet a burst, and because a burst takes both copies of an acknowledgement. The upload was 1.63 to 1.85.

**Inside a region.** With datagrams, the control differs from the run without loss mainly by TCP's window inside a region. It was not faster in either adjacent pair, so the idle restart there
is below this machine's noise. By calculation it costs two round trips of 3 ms for a relay's frame of 50 kB. Datagrams would add parity to 97% of the gossip of 100 validators, so TCP stays.
The one run with datagrams inside regions met the panic above, and was not repeated.

**CPU time.** On the uneven topology at 0.1% loss, a validator used 1.01 cores with TCP alone and one relay, and 1.05 with datagrams and two relays, in different hours. The noise is as large.
More validators were not measured. A validator's frames between regions grow with the number of groups, and an idle link costs one probe in 10 s, which is 60 a second with 400 validators.

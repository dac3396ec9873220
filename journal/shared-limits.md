# Shared queues and limits

Every resource that several peers or clients can fill, with its bound and the share of one of them. A model compiled the list from the
source, and tested only the rows of clients that had no share. The pages under `docs/` say what happens beyond each limit. A *client* is an address, and its *rates* are the
[limits per client](../docs/rpc.md#limits-per-client).

## Peers

| Resource | Bound | Share of one peer | Source |
|---|---|---|---|
| Pending handshakes | 4 per peer and 128 more | None before the authentication; the oldest is closed | `network/connector` |
| Authenticated connections that wait | The sum of the shares | 8, and 8 that wait for their pair | `network/session` |
| Received frames, until the engine has handled them | The sum of the shares | 256 KiB of consensus frames, 2 MiB of bulk frames | `network/quota` |
| [Incomplete frames](bug-incomplete-frames-unbounded.md) | The shares, and one limit per channel for larger frames | 2.5 MiB per channel. Unrequested larger ones are closed first | `network/frame_budget` |
| Send queues | The sum of the shares | 4 MiB each of small and of large consensus frames, 16 MiB of bulk frames | `network/framing` |
| Commands to a network thread | 65,536 | Peers fill it only through answers, which have the limits below | `network/mailbox` |
| Decoding and signatures of messages | Half a core per channel, and more for relays | Equal | `node/cpu_quota` |
| Engine thread | A fixed weight per lane and batch | Its received frames | `node/inbox` |
| Messages for later heights | The sum of the shares | 128, and 2 MiB | `engine/future_messages` |
| Proposals | 3 per round, 2 rounds per later height, 72 in all | Only the elected proposer has any | `engine/consensus/proposals` |
| Relayed votes | The sum of the shares | 3 per signer, height and kind | `engine/vote_relay` |
| Answers with certificates; change proofs; read claims | The sum of the shares | 20 a second; 5 a second; 2 per probe interval | `engine/consensus`, `engine/engine/epochs` |
| Signature checks and executions of undecided blocks | 3,072 signatures and 2 executions under way | A lower height goes first, and a dropped block loses its jobs | `engine/pipeline/scheduling` |
| Repair replies | 48 MB/s | Equal, and at most 16 MB/s | `propagation/serving` |
| Deferred repair requests; block pulls | The sum of the shares | 256 per block; 12 | `propagation` |
| Forwarded shards | 9 MiB per message | One message per proposal | `propagation/proposal` |
| Sync requests, and requests for pages | 48 MB/s for each kind | Equal in bytes; 32 queued; 250 a second | `node/request_queue`, `engine/sync/download` |
| Deleted checkpoints that stay open | 3 | One, and earlier readers keep theirs | `workers/open_checkpoints` |
| Extents of open pages | 16 | None; an evicted one is computed again | `workers/page` |

## Origins of gossip

The shares of unverified bytes and of the pool belong to the origin's key, and so [survive a set change](bug-backlog-passes-to-new-validator.md).

| Resource | Bound | Share of one origin | Source |
|---|---|---|---|
| Batches that a relay checks | The sum of the shares | 2,000 a second | `gossip/relay` |
| Relay upload | Four times the accepted bytes and a base rate, after 32 MiB | Equal among those that want more | `gossip/relay_quota` |
| Pull replies | 16 MiB/s | 4 MiB/s per peer, and four replies per batch | `gossip/publisher` |
| Batches behind a gap | The unverified bytes | 1,024, for 4 s | `gossip/stream` |
| Unverified bytes | 128 MiB, and the minimum shares | What all have left, from 256 KiB to 32 MiB | `engine/ingress/unverified` |
| Signature jobs | 4 of about 2,048 | The smallest backlog goes first | The same |
| Work in the pool | Three admission windows | What all have left of two windows, and at least an equal share of one | The same |
| The pool, and that for post-dated transactions | 1,300,000 each; 384 MiB and 320 MiB | 8 times the free space. A signer gets 1/8 of it | `mempool/quota` |
| Transactions with a conflicting nonce | The sum of the shares | 128 KiB | `mempool/conflicts` |
| Fee audits | One at a time, of at most 1,536 transactions | Its share of the pool | `mempool/fees` |
| Admission window | [By the commits](../docs/overload.md#credit) | By demand, and at least equal | `engine/ingress/credit` |
| Block | Its limits | Equal, doubled while space is left. Signers take turns | `mempool/selection` |

## Clients

| Resource | Bound | Share of one client | Source |
|---|---|---|---|
| Connections | 16,384 | 1,024 on a validator, 32 on a follower | `rpc/quota` |
| Subscriptions | Those of the clients | 16,384 and 128 | The same |
| Buffered requests and output | 256 MiB | 128 MiB; the largest holder is closed | `rpc/memory` |
| Results above 32 MiB | One, and half of the buffered bytes | The first is held for at most [60 s](bug-slow-readers-block-large-results.md) | The same |
| Tracked transactions | 2,097,152 | The largest holder loses its own | `rpc/submission/tracker` |
| Submissions that wait for credit | The work of 32,768 typical transactions | Turns per connection and signer. **A client that names more signers gets more turns** | `engine/ingress/queue` |
| Submissions in the engine's inbox; undecided ones | 16 MiB; 65,536 | **Only its rates**, and 16 MiB of requests per connection | `node/inbox`, `engine/ingress/submissions` |
| Transactions in a fee hold | 4,096, and 8 MiB | 1/32 of an equal [reserve](bug-client-uses-up-shared-limits.md) | `rpc/submission/fee_hold` |
| Calls that wait for a height | 1,024 | 1/32 of an equal [reserve](bug-client-uses-up-shared-limits.md) | `rpc/tip` |
| Disk reads, per priority | 2 running and 256 queued | 1/32 of an equal [reserve](bug-client-uses-up-shared-limits.md) | `rpc/blocks` |
| Reads with `all` | A twentieth of the time | 1/32 of an equal [reserve](bug-client-uses-up-shared-limits.md) | `rpc/overload` |
| Submissions that a follower forwards; keeps for resends | 32 MiB; twice 256 MiB | **Only its rates** | `follower/forwarding` |
| Searches of the fee check for a cancel-all | 131,072 orders per height | 1,024 more for each of 32 payers | `exchange` |
| Work reserves of a block; entries of the state | [Work limits](../docs/exchange.md#work-limits); the state limit | Per account, and [accounts are cheap](bug-exhausted-work-reserve.md) | `exchange` |
| Monitoring connections | 64 | None; the oldest is closed | `node/monitoring` |

## Followers on a feed

| Resource | Bound | Share of one connection | Source |
|---|---|---|---|
| Connections | 16 | **None.** The feed has no authentication, so its port needs a firewall | `follower/feed/server` |
| Requested blocks and chunks | 48 MB/s | Turns | The same |
| Requests | The sum of the shares | 10,000 and 64 MB a second, 256 unanswered of each kind | The same |
| Unread pushes | The sum of the shares | 36 | `follower/feed/publisher` |
| Forwarded submissions | As for clients | All feeds count as one connection | `engine/ingress/queue` |

## Resources without a share

The [fair queue](fair-queue.md) has since given each of these a share. This section and the bold rows of clients describe the state before it.

Each bold row has a bound, and beyond it a refusal that allows a retry. A validator's default rates are far above those bounds, because its clients
are meant to be followers and load generators. One client of a validator can therefore get the calls of others refused there.

| Resource | Expected-failure test | Why it is open |
|---|---|---|
| A follower's transactions for resends | `post-dated-flood-fills-follower`, at the default rates | [The validator's pool has no share either](bug-post-dated-flood-fills-follower.md) |
| Turns for credit | `connection_with_many_signers_leaves_credit_to_another` | All feeds count as one connection, so equal turns per connection would give all users of followers the turns of one client |
| The engine's inbox | `connection_that_fills_the_inbox_leaves_space_to_another` | The backend gets the connection and not the client, which may have 1,024 of them. An admitted call would then meet the turns above |
| A follower's unanswered submissions | `feed_that_fills_the_forwarding_queue_leaves_space_to_a_client` | The forwarder gets no client either. At the default rate of 8 MB/s, one client fills it only if answers take 3 s |
| Undecided submissions | None | The queue for credit holds fewer, so the limit is reached only while signature or fee checks are behind |

The [reserves of the RPC server](bug-client-uses-up-shared-limits.md) do not reach these. A fix must pass the client through `Backend` and, for the first two, through the feed, which changes
its messages. None was built.

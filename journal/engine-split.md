# Splitting the engine

## Problem

`Engine` had 40 fields and 164 methods in 15 files. The files divided the code but not the state: any method could change any
field. Components passed work to each other through one task queue, and correctness depended on its order. Admission by credit
and several heights in flight would each have added to that shared state.

## Options

| Option | Assessment |
|---|---|
| More files of `impl Engine` | The existing structure. The compiler enforces no boundary |
| An actor and a channel per part | Not built. Each hop adds a wake-up to the path of a vote, and the simulator would have to schedule the actors |
| Four structs with private fields on one thread | Chosen |

## Decision

`Ingress`, `BlockPipeline`, `Consensus` and `Sync` each own their state. What all of them need is in one `Context`: the time, the
peers, the highest certificate and the pending actions. Dependencies go one way: `Consensus` and `Sync` use the pipeline, and the
pipeline uses the pool. `Engine` routes events, and coordinates the two changes that concern every part, a commit and a new epoch.

The task queue is gone. A height owns its inputs, and `Engine::advance_parts` derives every other step from the present state,
so the order of the steps affects only latency. The pipeline is keyed by height and block ID. Gossip shared no import with the
pool, so it became a crate of its own.

The change added 3,471 lines and removed 2,654 in 70 files. It was meant to keep the behaviour, and its speed was not measured by itself.
Admission then moved into `Ingress`, where the fault simulator runs it ([transaction-path.md](transaction-path.md)).

Followers reuse `BlockPipeline` and `Sync` ([followers.md](followers.md#sync)).

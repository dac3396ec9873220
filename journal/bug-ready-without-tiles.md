# `/readyz` was 200 while accumulator tiles were missing

**Found by:** Two model testers, of the operator's procedures and of earlier leads, on the unchanged programs.

**Symptom:** After the documented replacement of validators, no node had the older tiles. None could import the shared archive, so confirmed payments got `HistoryPruned`.

**Cause:** One flag stood for the whole fetch, and the first report without a tile cleared it. That also happened after eight complete tiles, as after a restart, and after
a tile was skipped for lack of a connected peer. Only missing blocks kept a former validator connected, and a tile that a peer could not read counted as absent.

**Fix:** Tiles now have passes and a search of their own, as heights do. The first pass after a start or a restore verifies every tile, and later ones retry the missing tiles.
The backfill is pending until each is complete or every possible holder has denied it. `jonquil_backfill_missing_tiles` counts them.

**Test:** The four tests of `crates/workers/tests/workers/tile_backfill.rs`, and `removed_validator_is_awaited_until_it_denies_the_missing_tile`.

**Cost:** After each start, `/readyz` waits until the node has read all tiles, which is 33 bytes per block. Votes and `/healthz` do not wait.

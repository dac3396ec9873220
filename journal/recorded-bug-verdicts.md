# Verdicts on the recorded bugs

The journal and the documents of `e1ff64c6` recorded 67 bugs and some unchecked leads. A model reviewer read each verdict from the code, the README and the journal.
"(xfail)" marks an expected failure. "IMPOSSIBLE by argument" has no machine check unless the row says so.

## Bugs

| Bug | Verdict | Tests |
|---|---|---|
| A reissued cancel removes a later order | FIXED by deletion: no reissue exists | `removal_is_passed_only_if_three_of_four_endpoints_call_it_blocking`; the simulator's unrequested_operation; [bug-reissued-cancels.md](bug-reissued-cancels.md) |
| One node's word skips a revocation or cancel-all | FIXED | `removal_is_passed_only_if_three_of_four_endpoints_call_it_blocking` |
| TypeScript counts verdicts, not endpoints | FIXED | `does not get it passed by a successor`; [bug-typescript-passes-valid-cancel.md](bug-typescript-passes-valid-cancel.md) |
| A reissue misses a renamed order | FIXED by deletion of reissues | `cancel_removes_the_orders_that_the_caller_means_and_no_others` |
| A reissue ends with its process | FIXED by deletion: Expired or Refused now means that the order stays | `cancel_that_a_node_keeps_accepting_is_resent_until_its_window_ends`; CHANGELOG upgrade step |
| A session of cancels keeps expiring | FIXED | `busy_session_gets_a_skip_that_can_commit_within_1_s_of_an_expiry` |
| An outage makes a cancel pass accepted payments | FIXED | `cancel_passes_no_accepted_payment_until_a_block_is_2_s_later` |
| TypeScript passes valid cancels; no trailing cancel; no old ID | FIXED | `abandonment.test.js`, `trailing-cancels.test.js`, `former-ids.test.js` |
| A dropped renaming leaves the order open | FIXED in one process up to 8,191 unconfirmed renamings, all clients; the rest is OPEN, argued impossible for another process ([former-ids.md](former-ids.md)) | `cancel_removes_the_orders_that_the_caller_means_and_no_others`, `dropped-renaming-leaves-order-open`, `cancel_behind_many_renamings_reaches_each`; `cancel_of_a_new_id_by_another_process_removes_the_old_order` (xfail), `renaming_at_a_far_step_reaches_the_order_of_another_process` (xfail), `eviction_keeps_each_renaming` (xfail), `retry_of_an_executed_renaming_spares_a_later_order` (xfail) |
| 2.9 to 3.9 GB in an overload; gap with loss | Memory FIXED: 1.8 to 2.1 GB on busy cores ([bug-overload-exceeds-memory-limit.md](bug-overload-exceeds-memory-limit.md)). The gap of 3.8 s was not isolated; it is OPEN under the overload and lossy-link rows | `resident_memory_follows_the_buffers_of_many_threads`, `overload-exceeds-memory-limit`; `commit-gap-on-lossy-links` (xfail) |
| A relay flood expires transactions | OPEN, attempts in [bug-gossip-flood-expires-transactions.md](bug-gossip-flood-expires-transactions.md) | `gossip-flood-expires-transactions` (xfail) |
| Private gossip and corrupting relays skip an honest proposer | Corrupting relays FIXED; private gossip is OPEN, [bug-honest-proposer-skipped.md](bug-honest-proposer-skipped.md) | `corrupting_relays_get_no_honest_proposer_skipped`; `large_private_gossip_gets_no_honest_proposer_skipped` (xfail), `validators_that_ignore_their_group_get_no_honest_proposer_skipped` (xfail) |
| Some of 33 censors keep their turns | OPEN, [censorship.md](censorship.md). The test shows only the sibling case of few origins; none runs 100 validators | `block_that_omits_the_cancels_of_one_origin_is_blamed` (xfail) |
| Targeted censorship and forced repairs keep turns | IMPOSSIBLE by argument ([censorship.md](censorship.md)) | `block_that_omits_the_cancels_of_one_origin_is_blamed` (xfail), `proposers_that_force_a_repair_of_each_block_are_skipped` (xfail) |
| Floods from many addresses or invented clients; unpaid floods | IMPOSSIBLE by argument ([bug-floods-without-a-fix.md](bug-floods-without-a-fix.md)) | `flood_from_many_addresses_leaves_credit_to_a_payment` (xfail), `transaction_whose_window_misses_the_blocks_is_refused` (xfail) |
| Post-dated gossip takes the local space | FIXED | `post_dated_gossip_leaves_space_to_a_local_submission` |
| Forged signatures slow a follower | FIXED | `forged_signatures_are_verified_at_a_bounded_rate_that_limits_no_other_client` |
| Cancels of many accounts take all credit | FIXED | `cancels_of_many_accounts_leave_credit_to_a_payment_of_their_client` |
| 32 accounts use up the work reserve | FIXED for batches of only cancel-alls; IMPOSSIBLE with other items at step fee 0 ([bug-aborted-batches-stop-cancel-all.md](bug-aborted-batches-stop-cancel-all.md)) | `step_fee_of_zero_leaves_the_work_reserve_to_a_user`; `step_fee_of_zero_leaves_reversible_steps_to_a_requote` (xfail) |
| Users fill the state | IMPOSSIBLE by argument ([bug-free-orders-fill-state.md](bug-free-orders-fill-state.md)) | `orders_without_a_deposit_leave_state_entries_to_another_account` (xfail) |
| The default state limit needs 15 GB | OPEN, [bug-state-limit-exceeds-memory.md](bug-state-limit-exceeds-memory.md) | `default_limit_fits_a_validator_with_8_gigabytes` (xfail) |
| Matured transactions get 16 positions | FIXED | `flood_of_one_account_displaces_no_matured_transaction_of_others`, `matured_backlogs_of_many_accounts_starve_no_later_payment_of_their_origin` |
| A matured backlog holds its address's credit | FIXED | `session_behind_its_matured_backlog_leaves_credit_to_another_signer_of_its_client` |
| 32 addresses use up the RPC reserves; one share behind a proxy | Proxy FIXED; many addresses IMPOSSIBLE ([bug-floods-without-a-fix.md](bug-floods-without-a-fix.md)) | `each_client_of_an_exempt_proxy_has_its_own_limits`; `calls_of_many_addresses_that_wait_for_a_height_leave_a_share_to_another_client` (xfail) |
| Floods of the peer port and the feed | FIXED for one address, and for a validator that dials from its listed address; OPEN for others in a flood from many | `flood_from_another_address_evicts_no_pending_handshake`, `flood_from_many_addresses_evicts_no_pending_handshake`; `flood_from_many_addresses_evicts_no_handshake_from_an_unlisted_address` (xfail) |
| Byzantine peers prolong a restore or backfill | False manifests FIXED if `f + 1` peers agree. Silent peers are OPEN, after a reverted fix; so are held leases, [bug-leases-exhaust-open-checkpoints.md](bug-leases-exhaust-open-checkpoints.md) | `silent_peers_delay_no_backfill_from_an_honest_one` (xfail); `peers_that_hold_every_lease_close_no_checkpoint_of_another` (xfail) |
| A silent validator keeps /readyz failing | IMPOSSIBLE by argument ([bug-ready-after-holder-joins.md](bug-ready-after-holder-joins.md)) | `backfill_of_a_lost_height_ends_although_a_peer_is_silent` (xfail) |
| A starved validator never votes; starved RPC replays time out | First part FIXED. The low priority of replays is by design ([tests-under-cpu-load.md](tests-under-cpu-load.md)), and has no test | `synced_blocks_of_one_window_are_executed_without_waiting_for_each_other`, `starved-validator-never-catches-up` |
| One stall of 100 validators | NOT REPRODUCED: over 20,000 simulator seeds; 34 of 100 were probably down | [bug-unexplained-stall.md](bug-unexplained-stall.md) |
| A frozen region's clients wait 6.3 s | FIXED on virtual time (Rust and Python); not rerun on 100 machines | `region_whose_nodes_freeze_at_different_heights_costs_one_timeout`, `height_that_only_frozen_nodes_have_shown_suspends_no_other_node` |
| Valid transactions expire in outage scenarios; tests allow 1% | IMPOSSIBLE by argument for a silence over 400 ms ([session-limits.md](session-limits.md)). The fault tests require that cause for each loss | `payment_before_a_cancel_outlasts_a_silence_of_500_ms` (xfail) |
| A client stays at a node that takes 120 ms | FIXED (Rust and Python) | `slow_nodes_are_left_for_different_local_nodes` |
| Contended hosts refuse or expire load | OPEN, [tail-on-starved-hosts.md](tail-on-starved-hosts.md) | `slow_validators_fail_no_round` (xfail) |
| Refusals when a third fails | FIXED at 40 validators; not rerun at 400. A gap over 600 ms still refuses: OPEN | `failure_of_a_third_of_the_validators_causes_no_refusal_below_the_capacity`; `silent_region_keeps_the_commit_gap_within_400_ms` (xfail) |
| Fair cancels are refused on CPU-limited nodes | Reproduced in predict, 4 of 4 seeds with two hosts at speed 0.3. OPEN | `fivefold_overload_of_slow_validators_refuses_no_cancel_within_the_fair_share` (xfail) |
| A sweep exceeds the commit gap | OPEN, [bug-commit-gap-at-sweep.md](bug-commit-gap-at-sweep.md) | `commit-gap-at-sweep` (xfail), `sweep_keeps_the_commit_gap_with_each_seed` (xfail) |
| proposer-freeze takes 2 s; six failed rounds | Further rounds FIXED; the first is IMPOSSIBLE ([bug-frozen-proposer-keeps-turns.md](bug-frozen-proposer-keeps-turns.md)); the latency is OPEN | `frozen_proposer_costs_one_round_and_less_than_the_propose_timeout`; `proposer_that_freezes_in_a_short_rotation_fails_no_round` (xfail), `proposer-freeze-exceeds-latency-limit` (xfail) |
| A silent region's gaps; one-way partition | OPEN, [bug-frozen-proposer-keeps-turns.md](bug-frozen-proposer-keeps-turns.md) | `silent_region_keeps_the_commit_gap_within_400_ms` (xfail); `rounds_fail_only_at_the_onset_of_a_one_way_partition` |
| Answers take over 1 s in an overload | OPEN, [bug-overload-answer-time.md](bug-overload-answer-time.md) | `overload-answer-time` (xfail) |
| Refusals outlast an overload | OPEN, [bug-lagging-validator-holds-credit.md](bug-lagging-validator-holds-credit.md) | `refusals_end_two_seconds_after_each_seed_of_a_fivefold_overload` (xfail) |
| A TypeScript cancel behind an unpaid run takes 2 s | FIXED for short runs; longer ones are OPEN, as the README lists | `passes accepted transactions that cannot pay before the resend timeout` |
| A TypeScript stream of a future height throws | FIXED | `waits for a future height while the chain advances` |
| Presigned payments expire in workers | IMPOSSIBLE by argument ([session-limits.md](session-limits.md)) | `presigned-payments-expire-in-workers` (xfail) |
| Version 1 has no order | IMPOSSIBLE by argument ([session-limits.md](session-limits.md)). 8 of da41a81's 40 order scripts show it ([session-ports.md](session-ports.md)) | `version-1-payments-execute-out-of-order` (xfail) |
| An aborted reuse removes another order; an overtaken replacement cancels | First IMPOSSIBLE ([bug-failed-replacement-loses-order.md](bug-failed-replacement-loses-order.md)); second FIXED | `cancel_after_an_aborted_reuse_of_an_id_removes_no_other_order` (xfail); `order_outlasts_a_replacement_that_executes_after_a_later_failed_one` |
| The fee audit drops payable gossip | FIXED | `audit_keeps_gossip_that_is_a_second_ahead` |
| A burst wastes its rate limit; a call refused whole registers nothing | First FIXED. Second is a documented rule (docs/rpc.md): such a call is not decoded | `successors_of_a_rate_limited_transaction_take_no_tokens` |
| A follower's resends share one client | FIXED | `resends_of_several_clients_keep_their_shares` |
| Lying or frozen backend; no answer after a stop | FIXED: frozen backend, stop and false height ([bug-read-ends-at-failed-backend.md](bug-read-ends-at-failed-backend.md)) | `read_leaves_a_backend_that_freezes`, `stopping_node_answers_a_call_whose_wait_would_outlast_the_drain`, `read_leaves_a_backend_that_claims_a_false_height` |
| A restarted node with a wrong clock reports a stall | FIXED for validators and followers | `restarted_validator_with_a_fast_clock_reports_no_stall_of_a_healthy_chain`, `restarted_follower_with_a_fast_clock_reports_no_stall_of_a_healthy_chain` |
| Old blocks state no fees | IMPOSSIBLE, shown by a test ([bug-old-blocks-state-no-fees.md](bug-old-blocks-state-no-fees.md)) | `equal_receipts_and_events_from_before_rules_version_5_can_have_different_fees`; `block_from_before_rules_version_5_states_its_fees` (xfail) |
| Submissions are accepted early in a stall | IMPOSSIBLE by argument: a live chain sends the same messages | `stall_beside_slow_disks_is_reported_five_seconds_after_a_block_is_due` (xfail), `needed_validator_delays_a_stall_report_by_at_most_16_seconds` (xfail) |
| A slow reader holds the large buffer | OPEN, [bug-floods-without-a-fix.md](bug-floods-without-a-fix.md) | `reader_at_the_minimum_rate_blocks_no_other_exempt_value` (xfail) |
| An old bid creates a balance without a deposit | NO BUG: no fill needs a deposit, so a passing test has replaced its expected failure ([bug-old-bid-creates-balance-without-deposit.md](bug-old-bid-creates-balance-without-deposit.md)) | `fill_of_a_bid_from_before_the_deposit_needs_none_and_adds_at_most_one_entry` |
| A bare amount beside a symbol; CSV memos | The amount is documented and tested behaviour, now under the README's limits ([display-units.md](display-units.md)). English memos FIXED; other languages OPEN | `memo_that_starts_with_a_letter_gets_an_apostrophe_only_if_it_is_a_boolean_or_a_date`; `memo_that_is_a_boolean_or_a_date_in_another_language_gets_an_apostrophe` (xfail) |
| Retired keys forge blocks from before the accumulator | OPEN, [bug-retired-keys-forge-sync.md](bug-retired-keys-forge-sync.md) | `forged_decision_from_before_the_accumulator_is_rejected`, `forged_state_root_from_before_the_accumulator_is_rejected` (xfail), `ancestors_from_before_the_accumulator_are_unproven_too` (xfail) |
| A planted block stops a node; a forged result rejects receipts | First FIXED; second OPEN with "Retired keys forge blocks from before the accumulator" | `planted_block_from_before_the_accumulator_stops_no_node`; `forged_state_root_from_before_the_accumulator_is_rejected` (xfail) |
| More than f volume snapshots fork | Beyond the assumptions, IMPOSSIBLE ([bug-volume-snapshot-rollback.md](bug-volume-snapshot-rollback.md)) | `volume-snapshot-rollback` (xfail) |
| Four more undetected rollbacks | Beyond the assumptions, IMPOSSIBLE ([bug-undetected-rollbacks.md](bug-undetected-rollbacks.md)); listed in docs/storage.md | `volume-snapshot-rollback` (xfail) shows the kind |
| A false or old export forks a rebuild | Beyond the assumptions, IMPOSSIBLE for a Byzantine exporter ([lost-vote-logs.md](lost-vote-logs.md)); a row without a test in docs/guarantees.md | `exports_of_an_earlier_stall_are_refused` |
| A fork is crossed after pruning | Beyond the assumptions, OPEN; a row in docs/guarantees.md | `fork_at_the_tip_is_detected_although_no_peer_has_the_pruned_header` (xfail) |
| All tiles are lost everywhere; blocks without receipts | Beyond the assumptions, IMPOSSIBLE: no copy is left ([block-accumulator.md](block-accumulator.md)); a row without a test in docs/guarantees.md. The second part is a rule of docs/archive.md |  |
| A client without the change proof accepts retired keys | Beyond the assumptions, IMPOSSIBLE ([bug-retired-keys-forge-history.md](bug-retired-keys-forge-history.md)) | `retired-keys-forge-history` (xfail) |
| A shared wrong result stalls the height | IMPOSSIBLE as a voting rule, with a model counterexample ([bug-wrong-result-stalls-height.md](bug-wrong-result-stalls-height.md)); operators have a procedure | `chain_continues_after_the_repair_of_two_wrong_validators` (xfail) |
| Block time follows a quorum's fast clocks | Beyond the assumptions, IMPOSSIBLE ([bug-block-time-follows-wrong-clocks.md](bug-block-time-follows-wrong-clocks.md)) | `block_time_returns_after_a_lasting_forward_step_of_all_clocks` (xfail) |
| Damage in every checkpoint's history; a change without a running quorum | First FIXED. Second is the quorum rule itself (docs/guarantees.md, 7) | `all_validators_resume_with_damage_in_the_history_of_every_checkpoint` |
| Heartbeats without votes delay the stall report | IMPOSSIBLE by argument ([bug-hung-disks-noticed-when-block-is-due.md](bug-hung-disks-noticed-when-block-is-due.md)) | `peers_that_send_only_heartbeats_are_noticed_before_a_block_is_due` (xfail) |

## Leads

| Bug | Verdict | Tests |
|---|---|---|
| Unpayable priority transactions skip an honest proposer | Reproduced by model testers; FIXED but for repeated bursts ([bug-load-causes-omissions.md](bug-load-causes-omissions.md)) | `transaction_that_an_audit_resumes_was_not_available_to_earlier_blocks`, `cancel_that_this_pool_has_not_checked_is_omitted_only_if_it_has_paid` |
| The silence timeout fails starved proposers | Traced: 0 of 86 timeouts ([tail-on-starved-hosts.md](tail-on-starved-hosts.md)); see "Contended hosts refuse or expire load" |  |
| Skips of accepted cancels in single seeds | NOT REPRODUCED: that rule is deleted. 1,200 seeds found another bug instead (726, FIXED); 1,500 then passed | `transaction_at_a_stalled_node_reaches_a_recovered_one_during_its_suspension` |
| A session that never recovers | Reproduced by model testers, FIXED; see "A session of cancels keeps expiring" |  |
| Frozen region on real processes; 422 refusals | No loss or wrong answer. NOT TRIED at that size; see "A frozen region's clients wait 6.3 s" |  |
| Lost cancel races; a round at a resumed site | Speed only. NOT TRIED |  |
| The AVX2 verifier | No difference in 60,000 batches ([avx2-signatures.md](avx2-signatures.md)) | `crates/ed25519/tests/differential.rs` |
| The datagram format; BBR on the feed | TRIED: 300,000 mutated inputs of the datagram target, no panic (no coverage guidance: cargo-fuzz is not installed). BBR is speed only, and has no test |  |
| Power loss and failed fsyncs on real processes | TRIED on 916ef2ce on emulated disks, twice: 521 power losses, 253 interrupted starts, 19 failed-write faults, 12,161 payments, no loss or wrong answer. The first run ended at the harness's 45 s recovery limit (that node waited 41.7 s for its emulated disk); the second, with faster fsyncs, passed. The harness tears no sector; only the simulated disk does |  |
| Unfinished checks at 100 and 400 validators | NOT TRIED: it needs many machines |  |
| More than 4,000 leaves | Tried by a model tester: 798,000 heights, 780 tiles. Its tile bugs are FIXED | `removed_validator_is_awaited_until_it_denies_the_missing_tile` |
| Step fees, unfunded cancels, order histories and subscriptions are unchecked | TRIED: checks/check_random_faults.py compares these with the model, also with a Byzantine validator beside changes and a fee. 11 runs, about 161,000 transactions, no violation. Byzantine upstreams and work limits stay outside it |  |
| Times of blocks at the work limits | Speed only. NOT TRIED |  |
| A restore at 70 kB/s | TRIED: passes in 179 s | `slow-chunks-abort-restore` |
| Unexplained refusals and answer times under load | Speed only. NOT TRIED; see "Answers take over 1 s in an overload" and "Refusals outlast an overload" |  |
| The draft check holds the state lock | Reproduced by a model tester; FIXED for payments, OPEN beside an order | `overdraft_leaves_no_later_fee_in_doubt`; `overdraft_beside_an_order_leaves_no_later_fee_in_doubt` (xfail) |
| Threads without a heartbeat | FIXED | `readiness_fails_while_a_thread_that_no_vote_needs_is_stuck` |
| The HTML report and the genesis commands were not reviewed | TRIED: names and regions with markup through init, genesis assemble and load --html stay text. No further review |  |

//! Only the verified block time ends a window, or the wait of a cancel for an accepted predecessor.

use jonquil_exchange::BatchMode;

use super::cancels::report_pending;
use super::*;

/// From the send of a skip to the time of the earliest block that can include it.
const COMMIT_DELAY: u64 = 300;

impl Fixture {
    /// Returns the time until the block time reaches the `expires_at` of the last skip that was sent.
    fn get_skip_lifetime(&self) -> u64 {
        let skip = self.calls.iter().flat_map(|(_, items)| items).rfind(|item| item.is_skip()).unwrap();
        let block_time = build_now(self.time.saturating_add_signed(self.block_time_lead.unwrap())).wall;
        (skip.get_window().expires_at - block_time).as_millis() as u64
    }
}

#[test]
fn busy_session_gets_a_skip_that_can_commit_within_1_s_of_an_expiry() {
    let atomic_cancel = Operation::Batch { mode: BatchMode::AllOrNothing, items: vec![build_cancel(1)] };
    for operation in [PAYMENT, atomic_cancel] {
        for (lifetime, block_time_lead) in [(1000, 0), (2000, 0), (5000, 0), (8000, 5000), (3000, -3000)] {
            let mut fixture = Fixture::new(&[0]);
            fixture.block_time_lead = Some(block_time_lead);
            let deadline = (lifetime + 1000u64).saturating_add_signed(-block_time_lead);
            let mut sends = String::new();
            while !sends.contains("skip") || fixture.get_skip_lifetime() < COMMIT_DELAY {
                assert!(
                    fixture.time < deadline,
                    "{operation:?}, lifetime {lifetime}, lead {block_time_lead}"
                );
                sends = if let Some((_, items)) = fixture.calls.first() {
                    fixture.answer_call(&vec![report_pending(0); items.len()])
                } else if fixture.time >= 20 * fixture.transactions.len() as u64 {
                    let expires_at = build_now(fixture.time + lifetime).wall;
                    fixture.submit_in_window(
                        operation.clone(),
                        ValidityWindow { expires_at, ..fixture.build_window(0) },
                    )
                } else {
                    fixture.advance_time(1)
                };
            }
        }
    }
}

#[test]
fn margin_doubles_with_each_expiry_until_a_confirmation() {
    let mut fixture = Fixture::new(&[0]);
    fixture.submit_expiring((0..400).map(|index| (PAYMENT, 5000 + 25 * index)));
    let measure_margin = |fixture: &mut Fixture| {
        fixture.calls.retain(|(_, items)| items.iter().all(|item| !item.is_skip()));
        fixture.answer_until_skip(15_000, report_pending);
        fixture.get_skip_lifetime()
    };
    for expected in [0, 40, 80, 160, 320, 640, 1280, 2560, 4000] {
        let margin = measure_margin(&mut fixture);
        assert!(margin.abs_diff(expected) <= 25, "{margin} ms, expected {expected}");
    }
    let successor_id = fixture.calls.last().unwrap().1.last().unwrap().get_id();
    fixture.confirm_transaction(fixture.find_index(successor_id));
    assert!(measure_margin(&mut fixture) <= 25);
}

/// Known issue: the margin applies to removals too, or a busy session of them would expire without end.
#[test]
#[should_panic(expected = "the revocation is skipped")]
fn margin_passes_no_valid_removal() {
    let (mut fixture, revocation) = (Fixture::new(&[0]), Operation::RevokeKey { key: PublicKey([8; 32]) });
    let build_operation = |index| if index == 200 { revocation.clone() } else { build_cancel(index) };
    fixture.submit_expiring((0..400).map(|index| (build_operation(index), 5000 + 25 * index)));
    let window = fixture.transactions[200].get_window();
    let is_revocation_skipped = |fixture: &Fixture| {
        let mut items = fixture.calls.iter().flat_map(|(_, items)| items);
        items.any(|item| item.is_skip() && item.get_window().valid_from >= window.valid_from)
    };
    while !is_revocation_skipped(&fixture) {
        assert!(fixture.time < 15_000);
        fixture.answer_until_skip(15_000, report_pending);
    }
    let lifetime = window.expires_at - build_now(fixture.time).wall;
    assert!(lifetime.is_zero(), "the revocation is skipped {lifetime:?} before its window ends");
}

#[test]
fn margin_passes_nothing_while_the_node_has_no_capacity() {
    let mut fixture = Fixture::new(&[0]);
    fixture.submit_expiring((0..40).map(|index| (PAYMENT, 5000 + 50 * index)));
    while fixture.time < 6900 {
        if fixture.answer_until_skip(6900, |_| build_refusal(RateLimited)).contains("skip") {
            assert!(fixture.get_skip_lifetime() <= 50, "at {} ms", fixture.time);
        }
    }
}

#[test]
fn window_ends_only_by_the_block_time() {
    for block_time_lead in [-4000, 0, 4000] {
        let mut fixture = Fixture::new(&[0]);
        fixture.block_time_lead = Some(block_time_lead);
        fixture.submit_expiring([(PAYMENT, 6000), (PAYMENT, 25_000)]);
        assert_eq!(fixture.answer_until_skip(20_000, report_pending), "skip(0) 1");
        let expected_time = 6000u64.saturating_add_signed(-block_time_lead);
        assert!((expected_time..expected_time + 50).contains(&fixture.time), "at {} ms", fixture.time);
    }
}

#[test]
fn cancel_passes_no_accepted_payment_until_a_block_is_2_s_later() {
    for block_time_lead in [None, Some(-9000)] {
        let mut fixture = Fixture::new(&[0]);
        fixture.block_time_lead = block_time_lead;
        fixture.submit_expiring([(PAYMENT, 25_000), (CANCEL, 25_000)]);
        assert!(!fixture.answer_until_skip(10_900, report_pending).contains("skip"));
        fixture.block_time_lead = Some(-9000);
        assert_eq!(fixture.answer_until_skip(11_100, report_pending), "skip(0) 1");
    }
}

#[test]
fn only_endpoint_is_probed_for_the_block_time_once_a_transaction_is_overdue() {
    let mut fixture = Fixture::with_pending_payment();
    fixture.advance_time(1400);
    assert_eq!(fixture.probe_count, 0);
    fixture.advance_time(200);
    assert_eq!(fixture.probe_count, 1);
}

#[test]
fn signing_a_distant_window_abandons_no_pending_transaction() {
    let mut fixture = Fixture::with_pending_payment();
    let [index, _] = [0, 300_000].map(|lead| fixture.sign_operation(PAYMENT, fixture.build_window(lead)));
    assert_eq!(fixture.submit_transaction(index), "1");
}

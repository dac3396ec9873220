//! One signer's order across lost gossip, epochs, failovers and refusals.

use super::*;

const ORIGIN: ValidatorIndex = ValidatorIndex(1);

impl Fixture {
    /// Returns the batches that the next gossip tick publishes.
    pub(super) fn publish_batches(&mut self) -> Vec<Arc<Batch>> {
        self.context.view.reachable.fill(true);
        self.advance_time(TICK_INTERVAL);
        let messages = self.sent_gossip.drain(..).filter(|it| matches!(it, GossipMessage::Publish(_)));
        messages.flat_map(|message| message.get_batches().to_vec()).collect()
    }

    pub(super) fn publish_transactions(&mut self, transactions: &[Transaction]) -> Vec<Arc<Batch>> {
        self.submit_transactions(transactions);
        self.publish_batches()
    }

    pub(super) fn receive_batches(&mut self, batches: &[Arc<Batch>]) {
        let message = GossipMessage::Reply(batches.to_vec());
        self.ingress.handle_gossip_message(ORIGIN, message, &self.conditions, &mut self.context);
        self.run_jobs();
    }
}

pub(super) fn list_transactions(batches: &[Arc<Batch>]) -> Vec<Transaction> {
    batches.iter().flat_map(|batch| batch.transactions.clone()).collect()
}

#[test]
fn gossip_behind_a_dropped_batch_serves_only_reconstruction_until_that_arrives_or_commits() {
    for is_committed in [false, true] {
        let (mut origin, mut receiver) = (Fixture::create_validator(ORIGIN.0, 100), Fixture::new(100));
        let transactions = sign_payloads(0, 0..3, b"");
        let dropped_batches = origin.publish_transactions(&transactions[..1]);
        receiver.conditions.is_far_behind = true;
        receiver.receive_batches(&dropped_batches);
        receiver.conditions.is_far_behind = false;
        receiver.receive_batches(&origin.publish_transactions(&transactions[1..2]));
        receiver.advance_time(Duration::from_secs(3));
        assert_eq!(receiver.list_pending(&transactions), []);
        let index = receiver.ingress.mempool.store.get_index();
        assert_eq!(index.find_transaction(&transactions[1].get_id()), Some((&transactions[1], false)));
        origin.commit_block(&transactions[..is_committed.into()]);
        receiver.receive_batches(&origin.publish_transactions(&transactions[2..]));
        if !is_committed {
            assert_eq!(receiver.list_pending(&transactions), []);
            receiver.receive_batches(&dropped_batches);
        }
        assert_eq!(receiver.list_pending(&transactions), transactions[is_committed.into()..]);
    }
}

#[test]
fn flood_behind_a_gap_holds_bounded_memory_and_leaves_room_for_the_missing_batch() {
    let (mut origin, mut receiver) = (Fixture::create_validator(ORIGIN.0, 100), Fixture::new(100));
    let transactions = sign_payloads(0, 0..1, b"");
    let template = origin.sign_batch(ORIGIN.0, &sign_payloads(1, 0..30, &[0; 8000]));
    let batches = (0..500).map(|digest| {
        let batch = Arc::new(Batch { previous_digest: Some(digest), ..template.clone() });
        receiver.receive_batches(std::slice::from_ref(&batch));
        Arc::downgrade(&batch)
    });
    let batches: Vec<_> = batches.collect();
    let sum_held_bytes = || batches.iter().filter_map(|it| Some(it.upgrade()?.get_size())).sum::<usize>();
    assert_eq!(sum_held_bytes() >> 20, 32);
    receiver.receive_batches(&origin.publish_transactions(&transactions));
    assert_eq!(receiver.list_pending(&transactions), transactions);
    receiver.advance_time(Duration::from_secs(4));
    assert_eq!((sum_held_bytes(), receiver.ingress.mempool.store.get_index().get_unverified_count()), (0, 0));
}

#[test]
fn batches_behind_a_gap_and_released_ones_share_the_byte_limit_of_their_origin() {
    let mut receiver = Fixture::new(1);
    receiver.advance_time(TICK_INTERVAL);
    let (transactions, key) = (sign_payloads(1, 0..30, &[0; 8000]), derive_validator_key(0, ORIGIN));
    let template = receiver.sign_batch(ORIGIN.0, &transactions);
    let batches = Vec::from_iter((0..500).map(|index| {
        let transactions = forge_transactions(&transactions[0], index * 30 + 30..index * 30 + 60);
        let batch =
            Batch { previous_digest: (index % 2 == 1).then_some(index), transactions, ..template.clone() };
        let batch = Arc::new(batch.add_signature(&key, receiver.context.get_committee()));
        let Fixture { ingress, conditions, context, .. } = &mut receiver;
        let delivery = Delivery { sender: ORIGIN, digest: index + 1000, batch: batch.clone() };
        ingress.hold_delivery(delivery, conditions, context);
        Arc::downgrade(&batch)
    }));
    assert_eq!(batches.iter().filter_map(|it| Some(it.upgrade()?.get_size())).sum::<usize>() >> 20, 32);
}

#[test]
fn new_epoch_starts_with_all_own_pending_transactions_in_order() {
    let (mut fixture, transactions) = (Fixture::new(100_000), sign_payloads(0, 0..17_000, b""));
    fixture.publish_transactions(&transactions[..10]);
    fixture.advance_time(Duration::from_secs(5));
    fixture.commit_block(&transactions[..2]);
    fixture.publish_transactions(&transactions[10..16_998]);
    fixture.submit_transactions(&transactions[16_998..16_999]);
    fixture.ingress.enter_epoch(&fixture.context);
    assert!(list_transactions(&fixture.publish_transactions(&transactions[16_999..])) == transactions[2..]);
}

#[test]
fn resends_of_another_origins_transactions_are_published_once_before_a_new_one() {
    let (mut fixture, transactions) = (Fixture::new(100), sign_payloads(0, 0..4, b""));
    fixture.deliver_transactions(ORIGIN.0, &transactions[..2]);
    fixture.run_jobs();
    assert_eq!(fixture.publish_transactions(&transactions[..2]), []);
    assert_eq!(list_transactions(&fixture.publish_transactions(&transactions[2..3])), transactions[..3]);
    assert_eq!(list_transactions(&fixture.publish_transactions(&transactions)), transactions[3..]);
}

#[test]
fn commit_checks_a_bounded_number_of_resends_and_no_committed_one_is_published() {
    let (mut fixture, transactions) = (Fixture::new(100_000), sign_payloads(0, 0..3001, b""));
    transactions[..3000].chunks(500).for_each(|chunk| fixture.deliver_transactions(ORIGIN.0, chunk));
    fixture.run_jobs();
    fixture.submit_transactions(&transactions[..3000]);
    assert_eq!(fixture.ingress.admission.resends.get_count(), 3000);
    fixture.commit_block(&transactions[..2999]);
    assert!((1976..=1977).contains(&fixture.ingress.admission.resends.get_count()));
    assert_eq!(list_transactions(&fixture.publish_transactions(&transactions[3000..])), transactions[2999..]);
    (0..2).for_each(|_| fixture.commit_block(&[]));
    assert_eq!(fixture.ingress.admission.resends.get_count(), 1);
}

#[test]
fn timeout_also_refuses_the_later_submissions_of_the_signer() {
    let (mut fixture, transactions) = (Fixture::new(1), sign_payloads(0, 0..3, b""));
    fixture.submit_transactions(&transactions[..2]);
    fixture.advance_time(Duration::from_millis(550));
    let later_token = fixture.submit_transactions(&transactions[2..]);
    let other_token = fixture.submit_transactions(&sign_payloads(1, 0..1, b""));
    fixture.advance_time(Duration::from_millis(50));
    fixture.commit_block(&transactions[..1]);
    assert_eq!(fixture.answers[&later_token], [Err(Refusal::Overloaded)]);
    assert_eq!(fixture.answers[&other_token], [Ok(Inserted::New)]);
}

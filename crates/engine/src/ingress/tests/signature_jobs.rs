//! The signature jobs of submissions, which these tests finish in an order of their choice.

use super::super::admission::signature_jobs::SignatureJobs;
use super::*;

impl Fixture {
    fn with_threads(thread_count: usize) -> Self {
        let mut fixture = Self::new(1_000_000);
        fixture.ingress.admission.signature_jobs = SignatureJobs::new(thread_count);
        fixture
    }

    /// Returns the jobs that the call starts. Tokens count from 1.
    fn start_call(&mut self, client: ClientId, transactions: &[Transaction]) -> Vec<Action> {
        self.call_count += 1;
        let Self { ingress, conditions, context, call_count, .. } = self;
        let submitter = Submitter { client, ..Submitter::default() };
        ingress.handle_submission(*call_count, submitter, transactions.to_vec(), conditions, context);
        context.drain_actions()
    }

    fn finish_job(&mut self, job: Action) {
        self.perform_action(job);
        self.run_jobs();
    }
}

#[test]
fn jobs_run_in_parallel_and_their_results_keep_the_order_of_submission() {
    let (mut fixture, transactions) = (Fixture::with_threads(4), sign_payloads(0, 0..8000, b""));
    let mut jobs = fixture.start_call(ClientId::default(), &transactions);
    assert_eq!(jobs.len(), 3);
    jobs.drain(1..).rev().for_each(|job| fixture.finish_job(job));
    assert_eq!(fixture.list_pending(&transactions), []);
    fixture.finish_job(jobs.remove(0));
    assert_eq!(fixture.answers[&1], [Ok(Inserted::New); 8000]);
}

#[test]
fn calls_after_a_burst_of_small_jobs_share_the_next_job() {
    let (mut fixture, transactions) = (Fixture::with_threads(2), sign_payloads(0, 0..40, b""));
    transactions.chunks(2).for_each(|call| _ = fixture.submit_transactions(call));
    assert_eq!(fixture.answers.len(), 8);
    fixture.context.now.monotonic = fixture.context.now.monotonic + Duration::from_millis(3);
    fixture.run_due_timeouts();
    assert_eq!((fixture.answers.len(), fixture.context.metrics.verification_batches), (20, 9));
}

#[test]
fn caller_that_sends_one_transaction_per_millisecond_never_waits_for_a_job() {
    let mut fixture = Fixture::with_threads(2);
    for (index, call) in sign_payloads(0, 0..100, b"").chunks(1).enumerate() {
        fixture.submit_transactions(call);
        assert_eq!(fixture.answers.len(), index + 1);
        fixture.context.now.monotonic = fixture.context.now.monotonic + Duration::from_millis(1);
    }
}

#[test]
fn source_of_a_forged_signature_delays_no_other_client_and_keeps_its_own_order() {
    let (mut fixture, forger) = (Fixture::with_threads(4), ClientId::default());
    let (own, others) = (sign_payloads(0, 0..3, b""), sign_payloads(1, 0..1, b""));
    let forged_job = fixture.start_call(forger, &forge_transactions(&own[0], 9..10)).remove(0);
    let earlier_job = fixture.start_call(forger, &own[..1]).remove(0);
    fixture.finish_job(forged_job);
    let isolated_job = fixture.start_call(forger, &own[1..2]).remove(0);
    fixture.finish_job(isolated_job);
    assert_eq!(fixture.list_pending(&own), []);
    fixture.finish_job(earlier_job);

    let mut slow_jobs = fixture.start_call(forger, &forge_transactions(&own[0], 10..1000));
    assert_eq!(slow_jobs.len(), 1);
    let other_job = fixture.start_call(OTHER_CLIENT, &others).remove(0);
    assert!(matches!(&other_job, Action::VerifyTransactions { transactions, .. } if *transactions == others));
    fixture.finish_job(other_job);
    assert_eq!(fixture.list_pending(&others), others);

    fixture.advance_time(Duration::from_secs(10));
    assert!(fixture.start_call(forger, &own[2..]).is_empty());
    fixture.finish_job(slow_jobs.remove(0));
    assert_eq!(fixture.list_pending(&own), own);
    fixture.advance_time(Duration::from_secs(5));
    assert!(!fixture.ingress.admission.signature_jobs.is_isolated(forger));
}

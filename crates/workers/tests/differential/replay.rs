//! Gives a script to the workers under several thread layouts, and compares all that they return or show to readers.

use std::num::NonZeroU64;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use jonquil_engine::{Event, ExecutionJob};
use jonquil_exchange::Exchange;
use jonquil_state::{Application, KeyRange, WriteSetTree, run_with_helpers, verify_range_proof};
use jonquil_storage::{AccumulatorStore, SimulatedDisk};
use jonquil_types::ExecutionOutput;
use jonquil_workers::{CommittedState, ExecutionOutcome, ExecutionWorker, PreparedJob, SharedState};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::script::Script;

type Worker = ExecutionWorker<Exchange>;

fn finish_job(worker: &mut Worker, job: PreparedJob, expected: &Option<Arc<ExecutionOutput>>) {
    let output = worker.finish_job(job).unwrap().into_iter().find_map(|outcome| match outcome {
        ExecutionOutcome::Event(Event::Executed { output, .. }) => Some(output),
        ExecutionOutcome::Committed(committed) => Some(committed.output),
        _ => None,
    });
    assert_eq!(output.as_ref().map(|it| it.result), expected.as_ref().map(|it| it.result));
    assert!(output == *expected, "equal results have different receipts");
}

/// One thread, on which the application leads by a random number of jobs. A failure repeats with its seed.
fn run_interleaved(worker: &mut Worker, script: &Script, seed: u64) {
    let (mut application, rng) = (worker.create_application_worker(), &mut ChaCha8Rng::seed_from_u64(seed));
    for jobs in script.jobs.chunk_by(|(job, _), _| !matches!(job, ExecutionJob::FinishRestore)) {
        let mut queue = Vec::new();
        for (job, expected) in jobs {
            queue.push((application.prepare_job(job.clone()).unwrap(), expected));
            let count = if rng.random_ratio(1, 3) { rng.random_range(0..=queue.len()) } else { 0 };
            queue.drain(..count).for_each(|(job, expected)| finish_job(worker, job, expected));
        }
        queue.into_iter().for_each(|(job, expected)| finish_job(worker, job, expected));
    }
}

/// Proves a range of the committed state, and checks the fees of a block up to three heights ahead.
fn check_reader(script: &Script, committed: &SharedState, write_sets: &WriteSetTree, rng: &mut ChaCha8Rng) {
    let state = &committed.read_committed().state;
    let committed_block = script.chain.get(&state.get_height());
    let root = committed_block.map_or(script.genesis.get_root(), |it| it.output.result.state_root);
    let range = KeyRange { start: vec![rng.random_range(0..5), rng.random()], end: None };
    verify_range_proof(root, &range, 50, &state.prove_range(&range, 50)).unwrap();
    let blocks = Vec::from_iter(script.chain.range(state.get_height() + 1..).take(rng.random_range(1..5)));
    let Some(((_, draft), ancestors)) = blocks.split_last() else { return };
    let (ancestors, rates) =
        (ancestors.iter().map(|(_, it)| &**it.get_block()), Exchange::read_debit_rates(state));
    let debits = Vec::from_iter(ancestors.clone().map(|block| Exchange::sum_debits(block, &rates)));
    let ancestors = Vec::from_iter(ancestors.zip(&debits));
    if let Some(verdicts) = write_sets.find_unpaid::<Exchange>(&ancestors, draft.get_block(), state) {
        assert_eq!(verdicts, draft.verdicts);
    }
}

/// A thread for each stage and one for a reader, as on a node.
fn run_concurrently(
    worker: &mut Worker,
    script: &Script,
    seed: u64,
    thread_count: usize,
    queue_length: usize,
) {
    let (committed, write_sets) = (worker.get_shared_state().clone(), worker.get_write_sets().clone());
    let mut application = worker.create_application_worker();
    thread::scope(|scope| {
        let ((queue, jobs), (_reader_guard, reader_end)) =
            (mpsc::sync_channel(queue_length), mpsc::channel::<()>());
        scope.spawn(move || {
            for (job, expected) in &script.jobs {
                queue.send((application.prepare_job(job.clone()).unwrap(), expected)).unwrap();
            }
        });
        scope.spawn(move || {
            let rng = &mut ChaCha8Rng::seed_from_u64(seed);
            while reader_end.recv_timeout(Duration::from_millis(1)) == Err(mpsc::RecvTimeoutError::Timeout) {
                check_reader(script, &committed, &write_sets, rng);
            }
        });
        let finish_jobs = || jobs.into_iter().for_each(|(job, expected)| finish_job(worker, job, expected));
        run_with_helpers(usize::MAX, thread_count, finish_jobs);
    });
}

/// `script` ends without undecided blocks.
pub fn check_script(script: &Script, seed: u64) {
    for layout in [None, Some((1, 0)), Some((2 + seed as usize % 4, 8))] {
        let (state, accumulator) =
            (script.genesis.clone(), AccumulatorStore::new(Arc::new(SimulatedDisk::new())));
        accumulator.set_accumulator(state.read_accumulator()).unwrap();
        let worker =
            &mut Worker::new(CommittedState { state, certified: None }, accumulator, NonZeroU64::MAX);
        match layout {
            None => run_interleaved(worker, script, seed),
            Some((thread_count, queue_length)) => {
                run_concurrently(worker, script, seed, thread_count, queue_length)
            }
        }
        let state = &worker.get_shared_state().read_committed().state;
        assert!(state.iter_from(&[]).eq(script.committed.iter_from(&[])));
        assert_eq!(state.get_entry_count(), script.committed.get_entry_count());
        for (job, _) in &script.jobs {
            if let ExecutionJob::Execute(block) = job {
                assert!(worker.get_overlays().find_overlay(block.get_id()).is_none());
                assert!(!worker.get_write_sets().has_block(block.get_id()));
            }
        }
    }
}

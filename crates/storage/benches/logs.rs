//! The disk operations on the voting path, on the file system of the target directory.

use std::sync::Arc;
use std::time::{Duration, Instant};

use criterion::{Criterion, criterion_group, criterion_main};
use jonquil_storage::{BlockLog, DEFAULT_SEGMENT_BYTES, Disk, FileSystemDisk, VoteLog};
use jonquil_types::testing::{build_lock, sign_certificate, sign_transaction};
use jonquil_types::*;

fn build_certificate() -> Certificate {
    let vote = Vote { height: Height(1), round: Round(0), ballot: Ballot::Prevote(None) };
    sign_certificate(0, ChainId::default(), vote, (0..67).map(ValidatorIndex))
}

fn measure_vote_log(criterion: &mut Criterion, disk: &Arc<dyn Disk>) {
    let mut state = SigningState { locks: vec![build_lock(build_certificate())], ..SigningState::default() };
    let mut log = VoteLog::open_log(disk.clone()).unwrap().0;
    criterion.bench_function("vote_log_append", |bencher| {
        bencher.iter(|| {
            // An unchanged lock is not written again.
            state.locks[0].certificate.vote.height.0 += 1;
            log.append_state(&state).unwrap()
        })
    });
}

fn measure_block_log(criterion: &mut Criterion, disk: &Arc<dyn Disk>) {
    let payload = [1; 250 - TRANSACTION_ENVELOPE_BYTES];
    let build_transaction = |nonce| sign_transaction(ChainId::default(), 0, nonce, Timestamp(0), &payload);
    let transactions: Vec<_> = (0..8000).map(build_transaction).collect();
    let certificate = build_certificate();
    let mut log = BlockLog::open_log(disk.clone(), DEFAULT_SEGMENT_BYTES).unwrap();
    let mut height = Height(0);
    // Returns the durations of the body and of the commit.
    let mut write_block = || {
        height = height + 1;
        let position = BlockPosition { height, ..BlockPosition::default() };
        let block = Arc::new(Block::new(position, BlockMetadata::default(), transactions.clone()));
        let certified = CertifiedBlock { block: block.clone(), certificate: certificate.clone() };
        log.get_reader().remove_blocks_below(height).unwrap();
        [BlockRecord::Body(block), BlockRecord::Commit { certified, output: None }].map(|record| {
            let start = Instant::now();
            log.append_record(&record).and_then(|()| log.sync_records()).unwrap();
            start.elapsed()
        })
    };
    let mut group = criterion.benchmark_group("block_log");
    group.sample_size(10).warm_up_time(Duration::from_millis(500)).measurement_time(Duration::from_secs(2));
    for (index, name) in ["body_2mb", "commit"].into_iter().enumerate() {
        group.bench_function(name, |bencher| {
            bencher.iter_custom(|count| (0..count).map(|_| write_block()[index]).sum())
        });
    }
}

fn measure_logs(criterion: &mut Criterion) {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let disk: Arc<dyn Disk> = Arc::new(FileSystemDisk::new(directory.path()));
    measure_vote_log(criterion, &disk);
    measure_block_log(criterion, &disk);
}

criterion_group!(benches, measure_logs);
criterion_main!(benches);

use jonquil_engine::ReadClaim;
use jonquil_types::ValidatorIndex;
use jonquil_types::testing::{build_genesis, derive_validator_key};
use tokio::sync::oneshot::error::TryRecvError;

use super::*;

pub fn build_committee() -> Committee {
    build_genesis(0, 4, Duration::ZERO, Hash::default()).to_committee()
}

/// Returns the proof that validators 0 to 2 have precommitted no block above `height`, for a `nonce` that is
/// `path_length` levels below the signed one.
pub fn sign_proof(nonce: Hash, path_length: usize, height: u64, committee: &Committee) -> ReadProof {
    let path = vec![Hash([7; 32]); path_length];
    let root = path.iter().copied().fold(nonce, hash_children);
    let sign_claim = |signer| {
        ReadClaim::sign_height(Height(height), root, signer, &derive_validator_key(0, signer), committee)
    };
    let claims = (0..3).map(ValidatorIndex).map(sign_claim).collect();
    ReadProof { nonce, path, quorum: Arc::new(ReadQuorum { epoch: committee.epoch, claims }) }
}

pub fn start_round(barrier: &ReadBarrier) -> Option<ReadProbe> {
    barrier.rounds.lock().start_round()
}

#[tokio::test(start_paused = true)]
async fn a_proof_answers_only_the_calls_that_precede_its_probe() {
    let (barrier, committee) = (ReadBarrier::default(), build_committee());
    let mut calls = [(); 3].map(|()| (barrier.request_height(), start_round(&barrier).unwrap().nonce));
    barrier.complete_round(&sign_proof(calls[1].1, 0, 5, &committee), &committee);
    let results = calls.each_mut().map(|(receiver, _)| receiver.try_recv());
    assert_eq!(results, [Ok(Height(5)), Ok(Height(5)), Err(TryRecvError::Empty)]);
}

#[tokio::test(start_paused = true)]
async fn probes_are_shared_and_repeated_until_the_timeout() {
    let (barrier, probe_count) = (Arc::new(ReadBarrier::default()), Arc::new(Mutex::new(0)));
    let (counter, started_at) = (probe_count.clone(), Instant::now());
    let verifier = Arc::new(Verifier::new(build_committee()));
    tokio::spawn(barrier.clone().run_rounds(verifier, true, move |_| *counter.lock() += 1));
    for receiver in [(); 100].map(|()| barrier.request_height()) {
        assert!(receiver.await.is_err());
    }
    assert_eq!(started_at.elapsed(), ROUND_TIMEOUT);
    sleep(10 * ROUND_TIMEOUT).await;
    assert_eq!(*probe_count.lock(), 5);
    assert!(barrier.rounds.lock().open.is_empty());
}

#[tokio::test(start_paused = true)]
async fn one_quorum_proves_the_nonce_of_each_follower_and_no_other() {
    let (barrier, committee) = (ReadBarrier::default(), build_committee());
    let (sender, mut proofs) = mpsc::channel(6);
    (0..9).for_each(|index| {
        barrier.request_proof(ReadProbe { nonce: Hash([index; 32]), hop_count: 0 }, &sender)
    });
    barrier.complete_round(&sign_proof(start_round(&barrier).unwrap().nonce, 2, 5, &committee), &committee);
    for index in 0..6 {
        let proof = proofs.try_recv().unwrap();
        assert!(proof.nonce == Hash([index; 32]) && proof.is_valid(&committee));
        assert!(!ReadProof { nonce: Hash([9; 32]), ..proof }.is_valid(&committee));
    }
    assert!(proofs.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_probe_ends_in_a_cycle_of_followers() {
    let (barrier, (sender, _proofs)) = (ReadBarrier::default(), mpsc::channel(100));
    barrier.request_proof(ReadProbe { nonce: Hash::default(), hop_count: 0 }, &sender);
    let probes =
        std::iter::from_fn(|| start_round(&barrier).inspect(|it| barrier.request_proof(*it, &sender)));
    assert_eq!(probes.take(100).count(), usize::from(MAX_HOP_COUNT));
}

#[tokio::test(start_paused = true)]
async fn a_padded_path_does_not_displace_the_proof_of_an_honest_upstream() {
    let (barrier, committee) = (ReadBarrier::default(), build_committee());
    let (sender, mut proofs) = mpsc::channel(8);
    barrier.request_proof(ReadProbe { nonce: Hash::default(), hop_count: 0 }, &sender);
    let nonce = start_round(&barrier).unwrap().nonce;
    for path_length in [512, 511, 3, 1] {
        barrier.complete_round(&sign_proof(nonce, path_length, 5, &committee), &committee);
    }
    let path_lengths = std::iter::from_fn(|| Some(proofs.try_recv().ok()?.path.len()));
    assert_eq!(Vec::from_iter(path_lengths), [513, 4]);
}

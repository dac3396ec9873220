//! A follower's part of the read barrier. Every upstream gets each probe, and the first valid proof whose height this
//! node has committed answers it. An upstream can therefore only withhold its own proof.

use std::sync::Arc;

use anyhow::{Result, ensure};
use jonquil_types::Height;
use jonquil_types::limits::MAX_VALIDATOR_COUNT;
use tokio::sync::mpsc;
use tokio::time::timeout;

use super::{Command, Upstreams};
use crate::read_barrier::{ROUND_TIMEOUT, ReadBarrier, ReadProbe, ReadProof};

/// Proofs of one session that wait for their heights. Further ones are dropped.
pub(super) const MAX_QUEUED_PROOFS: usize = 128;
/// Far above the depth of the hash trees of all hops together.
const MAX_PATH_LENGTH: usize = 512;

/// An honest upstream may relay a path that a third node has made too long, so a large proof is only dropped.
pub(super) fn queue_read_proof(proof: ReadProof, proofs: &mpsc::Sender<ReadProof>) {
    if proof.path.len() <= MAX_PATH_LENGTH && proof.quorum.claims.len() <= MAX_VALIDATOR_COUNT {
        _ = proofs.try_send(proof);
    }
}

impl Upstreams {
    pub fn get_read_barrier(&self) -> Arc<ReadBarrier> {
        self.read_barrier.clone()
    }

    pub fn send_read_probe(&self, probe: ReadProbe) {
        self.members.iter().for_each(|it| _ = it.state.lock().send_command(Command::ReadProbe(probe)));
    }

    /// Call it once the verifier knows the change that the block at `height` may contain.
    pub fn set_committed_height(&self, height: Height) {
        self.committed_height.send_if_modified(|it| std::mem::replace(it, height) != height);
    }

    /// Fails at a forged proof.
    pub(super) async fn verify_read_proofs(&self, mut proofs: mpsc::Receiver<ReadProof>) -> Result<()> {
        let mut heights = self.committed_height.subscribe();
        while let Some(proof) = proofs.recv().await {
            let claimed_height = proof.quorum.get_claimed_height();
            if !self.read_barrier.needs_proof(&proof)
                || timeout(ROUND_TIMEOUT, heights.wait_for(|it| *it >= claimed_height)).await.is_err()
            {
                continue;
            }
            let committee = self.get_history().get_latest().clone();
            // Another epoch is no fault, since a change may have committed meanwhile.
            if proof.quorum.epoch == committee.epoch
                && committee.epoch >= self.trusted.epoch
                && self.read_barrier.needs_proof(&proof)
            {
                ensure!(
                    proof.is_valid(&committee),
                    "the read proof for height {claimed_height} is not valid"
                );
                self.read_barrier.complete_round(&proof, &committee);
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures_util::FutureExt;
    use jonquil_engine::Verifier;
    use jonquil_types::testing::{build_added_validator, certify_empty_block};
    use jonquil_types::{Hash, ValidatorChange};

    use super::*;
    use crate::read_barrier::tests::{build_committee, sign_proof, start_round};

    fn build_upstreams() -> Arc<Upstreams> {
        let (verifier, runtime) =
            (Arc::new(Verifier::new(build_committee())), tokio::runtime::Handle::current());
        Upstreams::start_sessions(&[], None, build_committee(), verifier, Duration::ZERO, &runtime).0
    }

    /// Returns `None` while the session waits for the height of `proof`.
    fn deliver_proof(upstreams: &Upstreams, proof: ReadProof) -> Option<Result<()>> {
        let (sender, proofs) = mpsc::channel(1);
        queue_read_proof(proof, &sender);
        drop(sender);
        upstreams.verify_read_proofs(proofs).now_or_never()
    }

    #[tokio::test(start_paused = true)]
    async fn a_byzantine_upstream_neither_passes_nor_blocks_the_barrier() {
        let (upstreams, committee) = (build_upstreams(), build_committee());
        upstreams.set_committed_height(Height(5));
        let mut call = upstreams.read_barrier.request_height();
        let nonce = start_round(&upstreams.read_barrier).unwrap().nonce;
        let honest = sign_proof(nonce, 1, 6, &committee);
        let edit_claims = |edit: fn(&mut Vec<jonquil_engine::ReadClaim>)| {
            let mut proof = sign_proof(nonce, 1, 5, &committee);
            edit(&mut Arc::make_mut(&mut proof.quorum).claims);
            proof
        };
        for forged in [
            ReadProof { nonce, ..sign_proof(Hash::default(), 1, 5, &committee) },
            edit_claims(|claims| claims[0].height = Height(4)),
            edit_claims(|claims| claims[0] = claims[1]),
            edit_claims(|claims| claims.truncate(2)),
        ] {
            assert!(deliver_proof(&upstreams, forged).unwrap().is_err());
        }
        assert!(deliver_proof(&upstreams, sign_proof(nonce, 1, u64::MAX, &committee)).is_none());
        assert!(deliver_proof(&upstreams, honest.clone()).is_none());
        assert!(call.try_recv().is_err());
        upstreams.set_committed_height(Height(6));
        deliver_proof(&upstreams, honest).unwrap().unwrap();
        assert_eq!(call.try_recv(), Ok(Height(6)));
    }

    #[tokio::test(start_paused = true)]
    async fn the_claims_of_a_retired_set_pass_no_barrier() {
        let (upstreams, old) = (build_upstreams(), build_committee());
        let change = ValidatorChange::new(&old, Vec::new(), vec![build_added_validator(0, 4, "a:1".into())]);
        let mut history = upstreams.get_history();
        Arc::make_mut(&mut history)
            .add_block(&certify_empty_block(0, &old, Height(5), Some(change)))
            .unwrap();
        upstreams.verifier.update_history(&history);
        upstreams.set_committed_height(Height(5));
        let mut call = upstreams.read_barrier.request_height();
        let nonce = start_round(&upstreams.read_barrier).unwrap().nonce;
        deliver_proof(&upstreams, sign_proof(nonce, 1, 5, &old)).unwrap().unwrap();
        assert!(call.try_recv().is_err());
    }
}

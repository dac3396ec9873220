//! The change proofs that the peer network exchanges with validators whose key one side does not know yet.

use std::sync::Arc;

use borsh::BorshDeserialize;
use jonquil_engine::Event;
use jonquil_network::{MAX_INTRODUCTION_BYTES, ProofExchange};
use jonquil_types::limits::MAX_PROOFS_PER_PAGE;
use jonquil_types::{ChangeProof, Epoch, ValidatorHistory, encode_value};
use parking_lot::RwLock;

use crate::inbox::Inbox;

pub(crate) struct MeshProofs {
    /// The history of the engine, which that of the message verifier can be ahead of.
    pub(crate) history: RwLock<Arc<ValidatorHistory>>,
    pub(crate) inbox: Arc<Inbox>,
}

/// Returns the proofs in `bytes` that extend `history`, up to the first invalid one.
fn verify_new_proofs(mut bytes: &[u8], mut history: Arc<ValidatorHistory>) -> Vec<ChangeProof> {
    let first_epoch = history.get_epoch();
    std::iter::from_fn(|| ChangeProof::deserialize(&mut bytes).ok())
        .take(MAX_PROOFS_PER_PAGE)
        .skip_while(|proof| proof.change.epoch < first_epoch)
        .take_while(|proof| Arc::make_mut(&mut history).add_proof(proof) == Ok(true))
        .collect()
}

impl ProofExchange for MeshProofs {
    fn get_epoch(&self) -> Epoch {
        self.history.read().get_epoch()
    }

    fn encode_proofs(&self, first_epoch: Epoch) -> Vec<u8> {
        let mut bytes = Vec::new();
        for encoded in self.history.read().list_proofs(first_epoch).iter().map(encode_value) {
            if bytes.len() + encoded.len() > MAX_INTRODUCTION_BYTES {
                break;
            }
            bytes.extend(encoded);
        }
        bytes
    }

    fn handle_proofs(&self, bytes: &[u8]) {
        let history = self.history.read().clone();
        let proofs = verify_new_proofs(bytes, history);
        if !proofs.is_empty() {
            self.inbox.push_event(Event::ChangeProofs(proofs));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use jonquil_types::testing::{build_added_validator, build_genesis, certify_empty_block};
    use jonquil_types::{Height, ValidatorChange};

    use super::*;

    #[test]
    fn only_authentic_proofs_that_extend_the_history_are_taken() {
        let genesis = build_genesis(0, 4, Duration::ZERO, Default::default());
        let mut histories = vec![ValidatorHistory::from_genesis(&genesis)];
        for index in 4..7 {
            let mut history = histories.last().unwrap().clone();
            let (committee, added) = (history.get_latest(), build_added_validator(0, index, "host:1".into()));
            let change = ValidatorChange::new(committee, Vec::new(), vec![added]);
            history
                .add_block(&certify_empty_block(0, committee, Height(index.into()), Some(change)))
                .unwrap();
            histories.push(history);
        }
        let history = RwLock::new(Arc::new(histories[3].clone()));
        let (proofs, sender) =
            (histories[3].list_proofs(Epoch(0)), MeshProofs { history, inbox: Arc::default() });
        let verify_at =
            |epoch: usize, bytes: &[u8]| verify_new_proofs(bytes, Arc::new(histories[epoch].clone()));

        let mut bytes = sender.encode_proofs(Epoch(0));
        assert_eq!(verify_at(0, &bytes), proofs);
        assert_eq!(verify_at(1, &bytes), proofs[1..]);
        assert_eq!(verify_at(3, &bytes), []);
        assert_eq!(verify_at(0, &sender.encode_proofs(Epoch(1))), []);
        assert_eq!(verify_at(0, &sender.encode_proofs(Epoch(u32::MAX))), []);
        assert_eq!(verify_at(0, &bytes[..bytes.len() - 1]), proofs[..2]);
        // The encoding ends with a signature.
        *bytes.iter_mut().nth_back(40).unwrap() ^= 1;
        assert_eq!(verify_at(0, &bytes), proofs[..2]);
    }
}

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
    /// The history of the engine, and the proofs on their way to it. That of the message verifier can be ahead.
    pub(crate) history: RwLock<Arc<ValidatorHistory>>,
    pub(crate) inbox: Arc<Inbox>,
}

/// Returns the proofs in `bytes` that extend `history`, up to the first invalid one, and adds them to it.
fn verify_new_proofs(mut bytes: &[u8], history: &mut Arc<ValidatorHistory>) -> Vec<ChangeProof> {
    let first_epoch = history.get_epoch();
    std::iter::from_fn(|| ChangeProof::deserialize(&mut bytes).ok())
        .take(MAX_PROOFS_PER_PAGE)
        .skip_while(|proof| proof.change.epoch < first_epoch)
        .take_while(|proof| Arc::make_mut(history).add_proof(proof) == Ok(true))
        .collect()
}

impl MeshProofs {
    /// Ignores a `history` of an earlier epoch.
    pub(crate) fn advance_history(&self, history: &Arc<ValidatorHistory>) {
        let mut current = self.history.write();
        if history.get_epoch() >= current.get_epoch() {
            *current = history.clone();
        }
    }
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
        let mut history = self.history.read().clone();
        let proofs = verify_new_proofs(bytes, &mut history);
        if !proofs.is_empty() {
            self.inbox.push_event(Event::ChangeProofs(proofs));
            self.advance_history(&history);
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
            |epoch: usize, bytes: &[u8]| verify_new_proofs(bytes, &mut Arc::new(histories[epoch].clone()));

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

        // The next introduction does not wait for the engine.
        let receiver =
            MeshProofs { history: RwLock::new(Arc::new(histories[0].clone())), inbox: Arc::default() };
        receiver.handle_proofs(&bytes);
        receiver.advance_history(&Arc::new(histories[1].clone()));
        assert_eq!(receiver.get_epoch(), Epoch(2));
    }
}

//! Verifies what upstreams send, and follows the validator set changes that it takes.

use std::sync::Arc;

use anyhow::{Result, anyhow, ensure};
use jonquil_engine::{Event, Message, SyncRequest, SyncResponse};
use jonquil_types::{Committee, Epoch, Height, ValidatorHistory, ValidatorIndex};

use super::Upstreams;

/// Returns whether `history` has reached the `trusted` validator set, and fails if it has another one.
pub fn check_trusted_checkpoint(history: &ValidatorHistory, trusted: &Committee) -> Result<bool> {
    let committee = history.find_committee(trusted.epoch);
    ensure!(
        committee.is_none_or(|committee| committee.matches_checkpoint(trusted)),
        "the validators of epoch {} differ from the trusted checkpoint",
        trusted.epoch
    );
    Ok(committee.is_some())
}

impl Upstreams {
    pub(crate) fn get_history(&self) -> Arc<ValidatorHistory> {
        self.verifier.get_history()
    }

    /// Returns the epoch that `height` has as far as this node knows.
    pub(super) fn get_epoch_at(&self, height: Height) -> Option<Epoch> {
        self.get_history().get_committee(height).map(|committee| committee.epoch)
    }

    /// Returns the event for `message` of upstream `index`, if every certificate in it is valid under the known
    /// validator sets, which must reach the trusted checkpoint. A valid block that changes the set advances them.
    fn check_message(&self, index: usize, message: Message) -> Option<Event> {
        (self.get_history().get_epoch() >= self.trusted.epoch).then_some(())?;
        let event = self.verifier.verify_messages(vec![(ValidatorIndex(index as u16), message)]).pop();
        event.filter(|event| matches!(event, Event::Message { .. }))
    }

    /// Like `check_message`, but lets the upstream prove the changes that the message depends on.
    pub(super) async fn verify_message(&self, index: usize, message: Message) -> Option<Event> {
        if let Some(event) = self.check_message(index, message.clone()) {
            return Some(event);
        }
        self.fetch_changes(index).await;
        self.check_message(index, message)
    }

    async fn fetch_changes(&self, index: usize) {
        let mut history = self.get_history();
        let send_request = |epoch| self.queue_request(index, SyncRequest::ChangeProofs(epoch));
        while let Some(response) = self.receive_response(index, send_request(history.get_epoch())).await {
            match self.add_changes(&mut history, response) {
                Ok(true) => {}
                Ok(false) => return,
                Err(error) => {
                    return self.reject_upstream(index, error.context("its validator changes are not valid"));
                }
            }
        }
    }

    /// Returns whether `history` advanced. The node adopts it only once it reaches the trusted checkpoint.
    fn add_changes(&self, history: &mut Arc<ValidatorHistory>, response: SyncResponse) -> Result<bool> {
        let SyncResponse::ChangeProofs(proofs) = response else {
            return Err(anyhow!("expected change proofs"));
        };
        for proof in &proofs {
            ensure!(
                Arc::make_mut(history).add_proof(proof)?,
                "the change of epoch {} was not requested",
                proof.change.epoch
            );
        }
        if check_trusted_checkpoint(history, &self.trusted)? {
            self.verifier.update_history(history);
        }
        Ok(!proofs.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use jonquil_engine::Verifier;
    use jonquil_types::testing::{build_added_validator, build_genesis, certify_empty_block};
    use jonquil_types::{Hash, ValidatorChange};

    use super::*;

    /// An upstream can supply the proofs up to a checkpoint, and then present an old height as the newest.
    #[tokio::test]
    async fn change_proof_sets_the_target_height_and_the_last_block_of_its_epoch() {
        let old = build_genesis(0, 4, Duration::ZERO, Hash::default()).to_committee();
        let change = ValidatorChange::new(&old, Vec::new(), vec![build_added_validator(0, 4, "a:1".into())]);
        let (verifier, runtime) = (Arc::new(Verifier::new(old.clone())), tokio::runtime::Handle::current());
        let (upstreams, _pushes) =
            Upstreams::start_sessions(&[], None, old.clone(), verifier, Duration::ZERO, &runtime);
        let is_valid_block = |height, change| {
            let certified = certify_empty_block(0, &old, Height(height), change);
            upstreams.check_message(0, Message::SyncResponse(SyncResponse::Block(certified))).is_some()
        };
        assert!(is_valid_block(50, Some(change)));
        let actual = (upstreams.get_highest_height(), is_valid_block(49, None), is_valid_block(50, None));
        assert_eq!(actual, (Height(50), true, false));
    }
}

//! Certificates that omit honest signers, or that only look like a quorum.

use jonquil_consensus::update_reputation;
use jonquil_engine::Message;
use jonquil_types::{Ballot, BlockId, Certificate, CertifiedBlock, Decision, Hash, Vote};
use rand::RngExt;

use super::forging::{Draft, corrupt_bytes};
use super::{Behavior, ByzantineEngine};

impl ByzantineEngine {
    /// Replaces the included certificate, and recomputes the reputation so that it is no second defect.
    pub(super) fn replace_certificate(&mut self, behavior: Behavior, draft: &mut Draft) -> Option<()> {
        let certificate = draft.metadata.certificate.as_mut()?;
        if behavior == Behavior::OmittedSigners {
            self.omit_honest_signers(certificate)?;
        } else {
            self.invalidate_certificate(certificate);
        }
        self.falsify_complaints(draft)
    }

    /// Recomputes the reputation with a complaint about every honest validator and about no Byzantine node.
    pub(super) fn falsify_complaints(&self, draft: &mut Draft) -> Option<()> {
        let parent = self.engine.find_block(draft.position.parent_id)?;
        let schedule = self.engine.get_schedule(draft.position.height)?;
        draft.metadata.reputation = update_reputation(
            &parent.get_metadata().reputation,
            schedule,
            draft.position.round - parent.get_child_round().0,
            draft.metadata.certificate.as_ref(),
            |validator| self.is_honest(validator),
        );
        Some(())
    }

    /// Every accomplice omits the same validators, so that their absences accumulate.
    fn omit_honest_signers(&self, certificate: &mut Certificate) -> Option<()> {
        let surplus = certificate.signatures.len().saturating_sub(self.committee.validators.get_quorum());
        let honest_signers = certificate.iter_signers().filter(|signer| self.is_honest(*signer));
        let omitted: Vec<_> = honest_signers.take(surplus).collect();
        certificate.signatures.retain(|(signer, _)| !omitted.contains(signer));
        (!omitted.is_empty()).then_some(())
    }

    fn invalidate_certificate(&mut self, certificate: &mut Certificate) {
        let (signatures, quorum) = (&mut certificate.signatures, self.committee.validators.get_quorum());
        // A certificate of the previous set may be shorter.
        let quorum = quorum.min(signatures.len());
        signatures.truncate(quorum);
        match self.rng.random_range(0..3) {
            // Exactly two thirds, rounded down.
            0 => signatures.truncate(quorum - 1),
            1 if quorum > 1 => signatures[quorum - 1] = signatures[quorum - 2],
            _ => corrupt_bytes(&mut signatures[0].1.0),
        }
    }

    /// Certifies `vote` with this validator's signature alone: repeated, or under other signers' indexes.
    pub(super) fn forge_certificate(&mut self, vote: Vote) -> Certificate {
        let (signature, is_repeated) = (self.sign_vote(vote).signature, self.rng.random());
        let signers = self.committee.validators.iter_indexes().take(self.committee.validators.get_quorum());
        let signatures = signers.map(|signer| (if is_repeated { self.own_index } else { signer }, signature));
        Certificate { vote, signatures: signatures.collect() }
    }

    pub(super) fn generate_decision(&mut self) -> Decision {
        Decision { block_id: BlockId(self.rng.random()), result_hash: Hash(self.rng.random()) }
    }

    /// Sends the certificate of `child` if a Byzantine node proposed its parent, whose certificate the Byzantine nodes withhold.
    pub(super) fn send_early_certificate(&mut self, child: &CertifiedBlock) {
        let parent_proposer = self.last_commit.as_ref().map(|parent| parent.block.get_header().proposer);
        if self.is_active(Behavior::EarlyCertificate) && parent_proposer.is_some_and(|it| !self.is_honest(it))
        {
            self.inject_broadcast(Message::Certificate(child.certificate.clone()));
        }
    }

    pub(super) fn send_invalid_certificate(&mut self) {
        let Some(mut certificate) = self.last_commit.as_ref().map(|commit| commit.certificate.clone()) else {
            return;
        };
        if self.rng.random() {
            self.invalidate_certificate(&mut certificate);
        } else {
            let ballot = Ballot::Precommit(Some(self.generate_decision()));
            certificate =
                self.forge_certificate(Vote { height: self.get_next_height(), ballot, ..certificate.vote });
        }
        self.inject_broadcast(Message::Certificate(certificate));
    }
}

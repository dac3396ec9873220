//! The validators' part of the read barrier, which `docs/protocol.md` describes. It only reads the signing state.
//!
//! A validator answers a fresh nonce with a signed bound on the heights at which it has precommitted a block. A quorum
//! of such claims includes an honest signer of each certificate that existed before the nonce.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use jonquil_types::{
    Ballot, Committee, Epoch, Hash, Height, MonotonicTime, Signature, SignatureCheck, SignatureDomain,
    SigningKey, ValidatorIndex, build_signed_bytes, encode_value, verify_signatures,
};

use super::Consensus;
use crate::context::Context;
use crate::peers::{RateLimit, RateLimiter};
use crate::sync::Mode;
use crate::{Action, Message};

/// A probe costs each validator a signature, and its sender one verification per validator.
const PROBE_INTERVAL_PER_VALIDATOR: Duration = Duration::from_millis(1);
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(10);
/// A peer gets this many answers at once, and then two per probe interval. Its further probes are ignored.
const PROBE_BURST_COUNT: u32 = 16;
/// No call waits for an older probe.
const MAX_PROBE_AGE: Duration = Duration::from_secs(2);

/// States that `signer` had precommitted no block above `height` when it learned of a nonce.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReadClaim {
    pub signer: ValidatorIndex,
    pub height: Height,
    pub signature: Signature,
}

/// The claims of a quorum of `epoch` for one nonce, in ascending order of signer.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReadQuorum {
    pub epoch: Epoch,
    pub claims: Vec<ReadClaim>,
}

struct OpenProbe {
    nonce: Hash,
    sent_at: MonotonicTime,
    claims: BTreeMap<ValidatorIndex, ReadClaim>,
}

pub(crate) struct ReadProbes {
    key: SigningKey,
    /// The own probes of the current epoch, oldest first.
    open_probes: VecDeque<OpenProbe>,
    limiters: BTreeMap<ValidatorIndex, RateLimiter>,
    committed_height: Height,
}

/// Returns the shortest time between two `Event::ReadProbe`s.
pub fn compute_probe_interval(committee: &Committee) -> Duration {
    MIN_PROBE_INTERVAL.max(PROBE_INTERVAL_PER_VALIDATOR * committee.validators.get_count() as u32)
}

impl ReadClaim {
    pub fn sign_height(
        height: Height,
        nonce: Hash,
        signer: ValidatorIndex,
        key: &SigningKey,
        committee: &Committee,
    ) -> Self {
        let message = encode_value(&(nonce, height));
        let signature = key.sign_message(SignatureDomain::ReadClaim, committee.epoch_id, &message);
        Self { signer, height, signature }
    }

    /// Returns `None` if the signer is not in `committee`.
    pub(crate) fn build_signature_check(&self, nonce: Hash, committee: &Committee) -> Option<SignatureCheck> {
        let message = encode_value(&(nonce, self.height));
        Some(SignatureCheck {
            public_key: committee.validators.get_validator(self.signer)?.public_key,
            signature: self.signature,
            signed_bytes: build_signed_bytes(SignatureDomain::ReadClaim, committee.epoch_id, &message),
        })
    }
}

impl ReadQuorum {
    /// If a node has committed the returned height and still has `epoch` as its latest, no higher block had a
    /// certificate before the nonce. The block that ends an epoch precedes every certificate of a later one.
    pub fn get_claimed_height(&self) -> Height {
        self.claims.iter().map(|claim| claim.height).max().unwrap_or_default()
    }

    /// `committee` is that of `epoch`.
    pub fn is_valid(&self, nonce: Hash, committee: &Committee) -> bool {
        let checks = self.claims.iter().map(|claim| claim.build_signature_check(nonce, committee));
        self.claims.len() == committee.validators.get_quorum()
            && self.claims.is_sorted_by(|left, right| left.signer < right.signer)
            && checks.collect::<Option<Vec<_>>>().is_some_and(|it| !verify_signatures(&it).contains(&false))
    }
}

impl Consensus {
    /// Returns a height above which this key has precommitted no block, unless the vote log may be incomplete.
    pub(crate) fn get_precommit_bound(&self, mode: Mode) -> Option<Height> {
        let state = self.signer.get_state();
        let votes = state.votes.iter().map(|signed| signed.vote);
        let precommits = votes.filter(|vote| matches!(vote.ballot, Ballot::Precommit(Some(_))));
        // A nil precommit of a later round replaces the vote, but not its lock.
        let heights = precommits.map(|vote| vote.height).chain(state.locks.iter().map(|it| it.get_height()));
        (mode != Mode::Handshake && !state.is_rolled_back && !self.signer.is_stopped())
            .then(|| heights.fold(state.committed_height.max(state.vote_bound), Height::max))
    }
}

impl OpenProbe {
    /// Returns whether it has reported a quorum. Claims above `committed_height` do not count, so a false one only
    /// withholds its signer.
    fn report_quorum(&self, committed_height: Height, context: &mut Context) -> bool {
        let (epoch, quorum) =
            (context.get_committee().epoch, context.get_committee().validators.get_quorum());
        if self.claims.len() < quorum {
            return false;
        }
        let reached_claims = self.claims.values().filter(|claim| claim.height <= committed_height);
        let claims: Vec<_> = reached_claims.take(quorum).copied().collect();
        let is_complete = claims.len() == quorum;
        if is_complete {
            let quorum = Arc::new(ReadQuorum { epoch, claims });
            context.push_action(Action::ReportReadQuorum { nonce: self.nonce, quorum });
        }
        is_complete
    }
}

impl ReadProbes {
    pub(crate) fn new(key: SigningKey) -> Self {
        Self { key, open_probes: VecDeque::new(), limiters: BTreeMap::new(), committed_height: Height(0) }
    }

    /// The claims of an earlier set say nothing about the certificates of this one.
    pub(crate) fn enter_epoch(&mut self) {
        self.open_probes.clear();
        self.limiters.clear();
    }

    fn sign_claim(&self, height: Height, nonce: Hash, context: &Context) -> ReadClaim {
        ReadClaim::sign_height(height, nonce, context.get_own_index(), &self.key, context.get_committee())
    }

    /// `own_bound` is the result of `Consensus::get_precommit_bound`.
    pub(crate) fn send_probe(&mut self, nonce: Hash, own_bound: Option<Height>, context: &mut Context) {
        if !context.is_validator() {
            return;
        }
        let (epoch, now) = (context.get_committee().epoch, context.now.monotonic);
        self.open_probes.retain(|probe| now - probe.sent_at < MAX_PROBE_AGE);
        self.open_probes.push_back(OpenProbe { nonce, sent_at: now, claims: BTreeMap::new() });
        context.send_message(context.peers.list_connected(), Message::ReadProbe { epoch, nonce });
        if let Some(height) = own_bound {
            self.insert_claim(epoch, nonce, self.sign_claim(height, nonce, context), context);
        }
    }

    pub(crate) fn answer_probe(
        &mut self,
        from: ValidatorIndex,
        epoch: Epoch,
        nonce: Hash,
        own_bound: Option<Height>,
        context: &mut Context,
    ) {
        let committee = context.get_committee();
        let limit = RateLimit { interval: compute_probe_interval(committee) / 2, burst: PROBE_BURST_COUNT };
        if let Some(height) = own_bound.filter(|_| epoch == committee.epoch)
            && self.limiters.entry(from).or_default().try_acquire(limit, context.now.monotonic)
        {
            let claim = self.sign_claim(height, nonce, context);
            context.send_message(vec![from], Message::ReadClaim { epoch, nonce, claim });
        }
    }

    /// The signature of `claim` is valid in `epoch`.
    pub(crate) fn insert_claim(
        &mut self,
        epoch: Epoch,
        nonce: Hash,
        claim: ReadClaim,
        context: &mut Context,
    ) {
        let Some(index) = self.open_probes.iter().rposition(|probe| probe.nonce == nonce) else { return };
        if epoch == context.get_committee().epoch {
            self.open_probes[index].claims.entry(claim.signer).or_insert(claim);
            if self.open_probes[index].report_quorum(self.committed_height, context) {
                self.open_probes.remove(index);
            }
        }
    }

    /// Call it after the engine has entered any epoch that the block at `height` begins.
    pub(crate) fn set_committed_height(&mut self, height: Height, context: &mut Context) {
        if std::mem::replace(&mut self.committed_height, height) != height {
            self.open_probes.retain(|probe| !probe.report_quorum(height, context));
        }
    }
}

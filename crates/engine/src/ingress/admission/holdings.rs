//! Who holds the credit of this origin, and who may take more.
//!
//! Turns alone protect nobody from a flood that has taken all credit and returns none. A client that holds less than
//! an equal share may therefore overdraw the window, and so may removals. So may the signers of a client whose credit
//! is held by the removals or the waiting sessions of other signers.

use std::hash::BuildHasher;

use foldhash::HashMap;
use foldhash::fast::FixedState;
use jonquil_submission::{ClientId, NextItem};
use jonquil_types::Address;

use super::ticket::Submission;

/// Signers that share a counter count as one.
const SIGNER_COUNTER_COUNT: usize = 1 << 14;
/// Beside signer-specific holdings, a client may overdraw until its other ones reach an equal share divided by this.
const PASSING_SHARE_DIVISOR: u64 = 4;

/// In the order in which a submission tries them.
#[derive(Clone, Copy, Default)]
pub(super) enum CreditKind {
    #[default]
    Common,
    /// For a client and a signer that each hold less than an equal share, and for `Holdings::can_pass_signers`.
    Overdraft,
    /// For removals, and the earlier transactions of their signers.
    Reserve,
}

/// What this origin may admit now.
pub(super) struct Allowance {
    /// Indexed by `CreditKind`.
    pub(super) free_works: [u64; 3],
    /// This origin's share of the window.
    pub(super) share_work: u64,
}

/// The credit that one transaction holds.
#[derive(Clone, Copy)]
pub(super) struct Holding {
    pub(super) client: ClientId,
    pub(super) kind: CreditKind,
    pub(super) work: u64,
    /// `None` until the signature is verified, because anyone can name any signer.
    pub(super) signer_index: Option<u16>,
    /// It is a verified removal, or may wait behind the post-dated backlog of its session, and is no overdraft. Turns do not
    /// pass such credit to the client's other signers.
    pub(super) is_signer_specific: bool,
}

#[derive(Clone, Copy, Default)]
struct ClientWork {
    total: u64,
    signer_specific: u64,
}

pub(crate) struct Holdings {
    /// Indexed by `CreditKind`.
    kind_works: [u64; 3],
    /// No total is 0.
    client_works: HashMap<ClientId, ClientWork>,
    signer_works: Vec<u64>,
    signer_hasher: FixedState,
}

impl Allowance {
    pub(super) fn get_common_work(&self) -> u64 {
        self.free_works[CreditKind::Common as usize]
    }

    /// The last submission may exceed what is free.
    pub(super) fn subtract_work(&mut self, kind: CreditKind, work: u64) {
        self.free_works[kind as usize] = self.free_works[kind as usize].saturating_sub(work);
    }
}

impl Holdings {
    pub(super) fn new(seed: u64) -> Self {
        Self {
            kind_works: [0; 3],
            client_works: HashMap::default(),
            signer_works: vec![0; SIGNER_COUNTER_COUNT],
            signer_hasher: FixedState::with_seed(seed),
        }
    }

    pub(crate) fn get_total_work(&self) -> u64 {
        self.kind_works.iter().sum()
    }

    pub(super) fn get_kind_work(&self, kind: CreditKind) -> u64 {
        self.kind_works[kind as usize]
    }

    fn compute_signer_index(&self, signer: Address) -> usize {
        self.signer_hasher.hash_one(signer) as usize % SIGNER_COUNTER_COUNT
    }

    pub(super) fn get_signer_work(&self, signer: Address) -> u64 {
        self.signer_works[self.compute_signer_index(signer)]
    }

    pub(super) fn select_credit(
        &self,
        next: &NextItem<Submission>,
        allowance: &Allowance,
    ) -> Option<CreditKind> {
        let is_free = |kind: CreditKind| allowance.free_works[kind as usize] > 0;
        let is_below_equal_share = || {
            let client_work = self.client_works.get(&next.client).map_or(0, |it| it.total);
            let client_count = self.client_works.len() as u64 + u64::from(client_work == 0);
            let signer_work = self.get_signer_work(next.item.transaction.get_signer());
            client_work.max(signer_work) * client_count < allowance.share_work
        };
        if is_free(CreditKind::Common) {
            Some(CreditKind::Common)
        } else if is_free(CreditKind::Overdraft) && is_below_equal_share() {
            Some(CreditKind::Overdraft)
        } else {
            (is_free(CreditKind::Reserve) && next.is_urgent).then_some(CreditKind::Reserve)
        }
    }

    /// Whether `signer` may overdraw out of its turn, because the credit of `client` is specific to other signers.
    pub(super) fn can_pass_signers(&self, client: ClientId, signer: Address, allowance: &Allowance) -> bool {
        let max_work = allowance.share_work / PASSING_SHARE_DIVISOR;
        allowance.free_works[CreditKind::Overdraft as usize] > 0
            && self.client_works.get(&client).is_some_and(|work| {
                work.signer_specific > 0
                    && (work.total - work.signer_specific) * (self.client_works.len() as u64) < max_work
                    && self.get_signer_work(signer) < max_work
            })
    }

    pub(super) fn add_holding(&mut self, Holding { client, kind, work, .. }: Holding) {
        self.kind_works[kind as usize] += work;
        self.client_works.entry(client).or_default().total += work;
    }

    /// Attributes the added `holding` to `signer` too.
    pub(super) fn assign_signer(&mut self, holding: Holding, signer: Address, is_specific: bool) -> Holding {
        let index = self.compute_signer_index(signer);
        let is_signer_specific = is_specific && !matches!(holding.kind, CreditKind::Overdraft);
        self.signer_works[index] += holding.work;
        if is_signer_specific {
            self.client_works.entry(holding.client).or_default().signer_specific += holding.work;
        }
        Holding { signer_index: Some(index as u16), is_signer_specific, ..holding }
    }

    pub(super) fn remove_holding(
        &mut self,
        Holding { client, kind, work, signer_index, is_signer_specific }: Holding,
    ) {
        self.kind_works[kind as usize] -= work;
        signer_index.inspect(|index| self.signer_works[usize::from(*index)] -= work);
        let client_work = self.client_works.get_mut(&client).expect("the holding has been added");
        client_work.total -= work;
        client_work.signer_specific -= if is_signer_specific { work } else { 0 };
        if client_work.total == 0 {
            self.client_works.remove(&client);
        }
    }
}

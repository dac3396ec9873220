//! The `Event::Submit` calls that are not fully decided. A call is answered once all its results are known.

use std::collections::BTreeMap;

use jonquil_mempool::Inserted;
use jonquil_types::{Height, MAX_DEPENDENT_COUNT, VerifiedTransaction};

use super::ticket::Ticket;
use crate::ingress::IngressContext;
use crate::{Action, Refusal};

struct Call {
    token: u64,
    results: Vec<Result<Inserted, Refusal>>,
    undecided_count: usize,
    /// The decided skips and unpaid removals that the fee of a successor may still cover, by index. Each stage can
    /// separate a removal from its successor, because only the last one knows that it cannot pay.
    dependents: BTreeMap<usize, (Ticket, VerifiedTransaction)>,
}

#[derive(Default)]
pub(crate) struct OpenCalls {
    calls: BTreeMap<u64, Call>,
    /// The committed height at which the pool last decided on a submission.
    height: Height,
    call_count: u64,
}

impl OpenCalls {
    #[cfg(test)]
    pub(crate) fn get_undecided_count(&self) -> usize {
        self.calls.values().map(|call| call.undecided_count).sum()
    }

    pub(super) fn set_height(&mut self, height: Height) {
        self.height = height;
    }

    /// Returns the number of the call. `transaction_count` is not 0.
    pub(super) fn open_call(&mut self, token: u64, transaction_count: usize) -> u64 {
        self.call_count += 1;
        let results = vec![Ok(Inserted::New); transaction_count];
        let call = Call { token, results, undecided_count: transaction_count, dependents: BTreeMap::new() };
        self.calls.insert(self.call_count, call);
        self.call_count
    }

    fn get_call(&mut self, ticket: Ticket) -> &mut Call {
        self.calls.get_mut(&ticket.call_number).expect("a call is open until its last result")
    }

    /// Keeps `transaction` for [`Self::reopen_dependents`]. Call it before [`Self::record_result`].
    pub(super) fn store_dependent(&mut self, ticket: Ticket, transaction: VerifiedTransaction) {
        self.get_call(ticket).dependents.insert(ticket.index, (ticket, transaction));
    }

    pub(super) fn has_dependents(&self, ticket: Ticket) -> bool {
        ticket.follows_dependent && !self.calls[&ticket.call_number].dependents.is_empty()
    }

    /// Returns the stored dependents directly before the undecided `successor`, in order. Each needs a new result.
    pub(super) fn reopen_dependents(&mut self, successor: Ticket) -> Vec<(Ticket, VerifiedTransaction)> {
        let call = self.get_call(successor);
        let indexes = (0..successor.index).rev().take(MAX_DEPENDENT_COUNT);
        let mut dependents = Vec::from_iter(indexes.map_while(|index| call.dependents.remove(&index)));
        call.undecided_count += dependents.len();
        dependents.reverse();
        dependents
    }

    pub(super) fn record_result(
        &mut self,
        ticket: Ticket,
        result: Result<Inserted, Refusal>,
        context: &mut IngressContext,
    ) {
        let call = self.get_call(ticket);
        call.results[ticket.index] = result;
        call.undecided_count -= 1;
        context.metrics.verification_refused_txs += u64::from(result == Err(Refusal::Overloaded));
        if call.undecided_count == 0
            && let Some(Call { token, results, .. }) = self.calls.remove(&ticket.call_number)
        {
            context.push_action(Action::Admitted { token, height: self.height, results });
        }
    }
}

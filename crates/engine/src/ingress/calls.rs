//! The `Event::Submit` calls that are not fully decided. A call is answered once all its results are known.

use std::collections::BTreeMap;

use jonquil_mempool::Inserted;
use jonquil_types::Height;

use super::ticket::Ticket;
use crate::context::Context;
use crate::{Action, Refusal};

struct Call {
    token: u64,
    results: Vec<Result<Inserted, Refusal>>,
    undecided_count: usize,
}

#[derive(Default)]
pub(super) struct OpenCalls {
    calls: BTreeMap<u64, Call>,
    /// The committed height at which the pool last decided on a submission.
    height: Height,
    call_count: u64,
}

impl OpenCalls {
    #[cfg(test)]
    pub(super) fn get_undecided_count(&self) -> usize {
        self.calls.values().map(|call| call.undecided_count).sum()
    }

    pub(super) fn set_height(&mut self, height: Height) {
        self.height = height;
    }

    /// Returns the number of the call. `transaction_count` is not 0.
    pub(super) fn open_call(&mut self, token: u64, transaction_count: usize) -> u64 {
        self.call_count += 1;
        let results = vec![Ok(Inserted::New); transaction_count];
        self.calls.insert(self.call_count, Call { token, results, undecided_count: transaction_count });
        self.call_count
    }

    pub(super) fn record_result(
        &mut self,
        ticket: Ticket,
        result: Result<Inserted, Refusal>,
        context: &mut Context,
    ) {
        let call = self.calls.get_mut(&ticket.call_number).expect("a call is open until its last result");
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

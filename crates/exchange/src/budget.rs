//! Bounds the work of a block that its size does not bound: the open orders that its operations reach.
//!
//! Each kind of work has its own limit, so that work which costs its sender nothing cannot stop a sweep.

/// Resting orders that the takers of one block can fill, or cancel as self-trades. It admits a sweep of
/// 50,000, which takes a 2-core validator most of the 400 ms between commits; see `journal/batches-and-events.md`.
pub const MAX_BLOCK_MATCHES: u32 = 51_200;
/// Orders that the cancel-all operations of one block can cancel.
pub const MAX_BLOCK_CANCELS: u32 = 16_384;
/// Orders of other markets that the cancel-all operations of one block can skip.
pub const MAX_BLOCK_SKIPS: u32 = 131_072;
/// Matches and cancels of one all-or-nothing batch, plus those of the block's aborted batches before it.
pub const MAX_BLOCK_REVERSIBLE_STEPS: u32 = 8192;
/// Steps that each transaction can take, plus one per batch item, before it counts toward the limits.
pub const TRANSACTION_STEP_ALLOWANCE: u32 = 16;

#[derive(Clone, Copy)]
pub(crate) enum Step {
    Match,
    Cancel,
    Skip,
}

#[derive(Clone, Copy)]
pub(crate) struct WorkBudget {
    /// Indexed by [`Step`].
    remaining_steps: [u32; 3],
    remaining_reversible_steps: u32,
    /// What remains to the current transaction.
    allowance: u32,
    is_reversible: bool,
}

impl WorkBudget {
    pub fn new() -> Self {
        Self {
            remaining_steps: [MAX_BLOCK_MATCHES, MAX_BLOCK_CANCELS, MAX_BLOCK_SKIPS],
            remaining_reversible_steps: MAX_BLOCK_REVERSIBLE_STEPS,
            allowance: 0,
            is_reversible: false,
        }
    }

    pub fn begin_transaction(&mut self) {
        (self.allowance, self.is_reversible) = (TRANSACTION_STEP_ALLOWANCE, false);
    }

    pub fn begin_batch(&mut self, item_count: usize, is_reversible: bool) {
        (self.allowance, self.is_reversible) = (self.allowance + item_count as u32, is_reversible);
    }

    /// Ends an all-or-nothing batch that began with the budget `start`. An aborted one is charged only as
    /// reversible work, and a successful one only as ordinary work.
    pub fn end_reversible_batch(&mut self, start: Self, is_aborted: bool) {
        if is_aborted {
            for step in [Step::Match, Step::Cancel] {
                self.remaining_steps[step as usize] = start.remaining_steps[step as usize];
            }
        } else {
            self.remaining_reversible_steps = start.remaining_reversible_steps;
        }
    }

    /// Charges `step`, or returns false if a limit forbids it.
    pub fn take_step(&mut self, step: Step) -> bool {
        let reversible_cost = u32::from(self.is_reversible && !matches!(step, Step::Skip));
        if self.allowance > 0 {
            self.allowance -= 1;
        } else if self.remaining_steps[step as usize] > 0
            && self.remaining_reversible_steps >= reversible_cost
        {
            self.remaining_steps[step as usize] -= 1;
            self.remaining_reversible_steps -= reversible_cost;
        } else {
            return false;
        }
        true
    }
}

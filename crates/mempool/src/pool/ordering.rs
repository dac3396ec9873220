//! The order of the selected transactions in a block.

use jonquil_types::{Priority, Transaction};

use super::entry::Entry;
use crate::PREFETCH_COUNT;

/// No arrival index reaches the two highest bits.
const SECTION_SHIFT: u32 = 62;

/// The progress through the selected entries of one account.
#[derive(Clone, Copy, Default)]
struct AccountProgress {
    remaining_high_count: u32,
    has_normal: bool,
    max_arrival_index: u64,
}

/// Orders the block in three sections, each by arrival: every account's leading `High` transactions; what
/// remains up to each account's last `High` transaction; and the rest, which are all `Normal`.
///
/// Each account's transactions ascend by `valid_from`: one that arrived before a predecessor counts as arriving
/// right after it. `selected` pairs each entry with an account number below `account_count`.
pub fn order_transactions<'a>(
    mut selected: Vec<(usize, &'a Entry)>,
    account_count: usize,
) -> Vec<Transaction> {
    let mut accounts = vec![AccountProgress::default(); account_count];
    let mut last_keys = vec![None; account_count];
    let get_key = |entry: &Entry| Some(entry.get_sort_key());
    let mut is_ascending = true;
    for &(account, entry) in &selected {
        accounts[account].remaining_high_count += u32::from(entry.priority == Priority::High);
        is_ascending &= std::mem::replace(&mut last_keys[account], get_key(entry)) < get_key(entry);
    }
    // Only post-dated entries, and a queue that has used up its search steps, are out of order.
    if !is_ascending {
        selected.sort_by_cached_key(|(_, entry)| get_key(entry));
    }
    let build_sort_item = |(index, (account, entry)): (u32, (usize, &'a Entry))| {
        let account = &mut accounts[account];
        account.has_normal |= entry.priority == Priority::Normal;
        account.max_arrival_index = account.max_arrival_index.max(entry.arrival_index);
        let section = u8::from(account.has_normal) + u8::from(account.remaining_high_count == 0);
        account.remaining_high_count -= u32::from(entry.priority == Priority::High);
        ((u64::from(section) << SECTION_SHIFT | account.max_arrival_index, index), &*entry.transaction)
    };
    let mut items: Vec<_> = (0..).zip(selected).map(build_sort_item).collect();
    items.sort_unstable_by_key(|item| item.0);
    let mut transactions = Vec::with_capacity(items.len());
    for chunk in items.chunks(PREFETCH_COUNT) {
        chunk.iter().for_each(|(_, transaction)| transaction.prefetch_id());
        transactions.extend(chunk.iter().map(|(_, transaction)| Transaction::clone(transaction)));
    }
    transactions
}

//! Which accounts have a transaction in their history, and the links that its receipt carries for them.

use borsh::{BorshDeserialize, BorshSerialize};
use jonquil_state::OverlayBuilder;
use jonquil_types::{Address, Block, Receipts, Transaction};

use crate::execution::Request;
use crate::links::{LinkIndex, Linker};
use crate::{AccountList, DecodeError, FailureReason, Link, Operation, Receipt};

/// Its Borsh encoding is what the receipts root certifies.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LinkedReceipt {
    pub receipt: Receipt,
    /// `None` if the sender has no account and could not pay the fee, which must not let it grow the state.
    pub sender_link: Option<Link>,
    /// Only a successful transfer to another account has one: a failed one could pass for a payment.
    pub recipient_link: Option<Link>,
}

/// The executed transactions of a block, until their links are known.
pub(crate) struct UnlinkedReceipts {
    /// Each with the links of its sender and its recipient.
    receipts: Vec<(Receipt, [Option<LinkIndex>; 2])>,
    linker: Linker,
}

impl Request<'_> {
    /// Returns the account that the transaction acts for, and the account that it pays.
    fn get_accounts(&self, failure: Option<FailureReason>) -> (Address, Option<Address>) {
        let Ok(payload) = &self.payload else { return (self.signer, None) };
        let delegation = payload.delegation.filter(|_| failure != Some(FailureReason::UnauthorizedKey));
        let sender = delegation.map_or(self.signer, |delegation| delegation.account);
        match payload.operation {
            Operation::Transfer { to, .. } if failure.is_none() => (sender, Some(to)),
            _ => (sender, None),
        }
    }
}

/// Returns every account that may have `transaction` in its history, the signer first. It reads no receipt.
pub fn iter_named_accounts(transaction: &Transaction) -> impl Iterator<Item = Address> + use<> {
    let request = Request::new(transaction);
    let (sender, recipient) = request.get_accounts(None);
    std::iter::once(request.signer).chain((sender != request.signer).then_some(sender)).chain(recipient)
}

impl LinkedReceipt {
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        borsh::from_slice(bytes).map_err(|_| DecodeError("receipt"))
    }

    /// Returns `None` unless `transaction`, whose receipt this is, is in the history of `address`.
    pub fn find_link(&self, transaction: &Transaction, address: Address) -> Option<Link> {
        let (sender, recipient) = Request::new(transaction).get_accounts(self.receipt.get_failure_reason());
        if address == sender {
            self.sender_link
        } else {
            self.recipient_link.filter(|_| recipient == Some(address))
        }
    }
}

impl UnlinkedReceipts {
    pub fn new(block: &Block) -> Self {
        let count = block.get_transactions().len();
        Self { receipts: Vec::with_capacity(count), linker: Linker::new(block.get_height(), count) }
    }

    pub fn push_receipt(&mut self, request: &Request, receipt: Receipt, has_fee: bool) {
        let (index, failure) = (self.receipts.len() as u32, receipt.get_failure_reason());
        let (sender, recipient) = request.get_accounts(failure);
        let may_create = !has_fee || failure.is_none();
        let links =
            [Some(sender), recipient].map(|address| self.linker.push_entry(address?, index, may_create));
        self.receipts.push((receipt, links));
    }

    pub fn link_receipts(self, overlay: &mut OverlayBuilder<'_>) -> Receipts {
        let (links, mut receipts) =
            (self.linker.write_heads(AccountList::History, overlay), Receipts::default());
        for (receipt, indexes) in self.receipts {
            let [sender_link, recipient_link] = indexes.map(|index| links[index?]);
            receipts.push_receipt(&LinkedReceipt { receipt, sender_link, recipient_link });
        }
        receipts
    }
}

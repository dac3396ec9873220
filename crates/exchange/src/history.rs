//! Which accounts have a transaction in their history, and the links that its receipt carries for them.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use jonquil_types::{Address, Block, Height, Receipts, RulesVersion, Transaction};

use crate::execution::Request;
use crate::ledger::Ledger;
use crate::tables::append_value;
use crate::{ChargeRole, DecodeError, FailureReason, Link, Operation, Position, Receipt};

/// Sizes the buffer of a block's receipts.
const EXPECTED_RECEIPT_BYTES: usize = 64;

/// Its Borsh encoding is what the receipts root certifies.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LinkedReceipt {
    pub receipt: Receipt,
    /// `None` for a skip, and for a sender that has no account and cannot get one.
    pub sender_link: Option<Link>,
    /// Only a successful transfer or mint to another account has one: a failed one could pass for a payment.
    pub recipient_link: Option<Link>,
    /// Only if the sponsor has paid, which is never the recipient. It has no tag, so that every other receipt
    /// keeps the encoding that released clients decode.
    #[borsh(serialize_with = "write_trailing_link", deserialize_with = "read_trailing_link")]
    pub sponsor_link: Option<Link>,
}

fn write_trailing_link(link: &Option<Link>, writer: &mut impl io::Write) -> io::Result<()> {
    link.map_or(Ok(()), |link| link.serialize(writer))
}

fn read_trailing_link(reader: &mut impl Read) -> io::Result<Option<Link>> {
    let mut first_byte = [0];
    let is_present = reader.read(&mut first_byte)? > 0;
    is_present.then(|| Link::deserialize_reader(&mut first_byte.chain(reader))).transpose()
}

/// The encoded [`LinkedReceipt`]s of a block so far. A later transaction can clear the `is_last` of a link.
pub(crate) struct ReceiptList {
    height: Height,
    bytes: Vec<u8>,
    end_offsets: Vec<u32>,
}

impl Request<'_> {
    /// Ignores a sponsor that is also the recipient: its fee would put a failed payment into that account's history.
    pub fn get_sponsor(&self) -> Option<Address> {
        let payload = self.payload.as_ref().ok()?;
        match (payload.sponsor?, &payload.operation) {
            (sponsor, Operation::Transfer { to, .. } | Operation::Mint { to, .. }) if *to == sponsor => None,
            (sponsor, _) => Some(sponsor),
        }
    }

    /// Returns the account that the transaction acts for, and the other account whose history may have it.
    fn get_accounts(&self, failure: Option<FailureReason>) -> (Address, Option<Address>) {
        let Ok(payload) = &self.payload else { return (self.signer, None) };
        let is_rejected = match failure {
            Some(FailureReason::UnauthorizedKey) => true,
            // Earlier rules give either receipt to an operation that they cannot decode, and a reader does not know the version.
            Some(FailureReason::MalformedPayload | FailureReason::InsufficientFee) => {
                payload.sponsor.is_some()
                    || !payload.former_ids.is_empty()
                    || payload.operation.get_min_rules_version() > RulesVersion::V1
            }
            _ => false,
        };
        let delegation = payload.delegation.filter(|_| !is_rejected);
        let sender = delegation.map_or(self.signer, |delegation| delegation.account);
        match payload.operation {
            Operation::Transfer { to, .. } | Operation::Mint { to, .. }
                if failure.is_none() && to != sender =>
            {
                (sender, Some(to))
            }
            // Only version 3 and later write this link, so its presence shows that the key was authorized.
            _ if is_rejected && failure == Some(FailureReason::InsufficientFee) => {
                (sender, payload.delegation.map(|delegation| delegation.account).filter(|it| *it != sender))
            }
            _ => (sender, None),
        }
    }
}

/// Returns every account that may have `transaction` in its history, the signer first. It reads no receipt.
pub fn iter_named_accounts(transaction: &Transaction) -> impl Iterator<Item = Address> + use<> {
    let request = Request::new(transaction);
    let (sender, recipient) = request.get_accounts(None);
    std::iter::once(request.signer)
        .chain((sender != request.signer).then_some(sender))
        .chain(recipient)
        .chain(request.get_sponsor())
}

impl LinkedReceipt {
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        borsh::from_slice(bytes).map_err(|_| DecodeError("receipt"))
    }

    /// Returns the account that has paid the charges of `transaction`, whose receipt this is: its sponsor, or else the
    /// account that it has acted for.
    pub fn get_payer(&self, transaction: &Transaction) -> Address {
        self.get_account_and_payer(transaction).1
    }

    /// Returns the account that `transaction` has acted for, and the result of [`Self::get_payer`].
    pub fn get_account_and_payer(&self, transaction: &Transaction) -> (Address, Address) {
        let (request, failure) = (Request::new(transaction), self.receipt.get_failure_reason());
        let (sender, recipient) = request.get_accounts(failure);
        // A failed transaction has a recipient link only for the account of an authorized trade key.
        let account = self.recipient_link.and(failure).and(recipient).unwrap_or(sender);
        (account, self.sponsor_link.and(request.get_sponsor()).unwrap_or(account))
    }

    /// Returns `None` unless the charges of `transaction`, whose receipt this is, have a part for `address`. Only the
    /// sender and a linked sponsor have one: a payer that is neither has paid nothing.
    pub fn find_charge_role(&self, transaction: &Transaction, address: Address) -> Option<ChargeRole> {
        let request = Request::new(transaction);
        let sender = request.get_accounts(self.receipt.get_failure_reason()).0;
        if self.sponsor_link.and(request.get_sponsor()).unwrap_or(sender) == address {
            return Some(ChargeRole::Payer);
        }
        (self.sponsor_link.is_some() && sender == address).then_some(ChargeRole::SponsoredAccount)
    }

    /// Returns `None` unless `transaction`, whose receipt this is, is in the history of `address`.
    pub fn find_link(&self, transaction: &Transaction, address: Address) -> Option<Link> {
        let request = Request::new(transaction);
        let (sender, recipient) = request.get_accounts(self.receipt.get_failure_reason());
        if self.sponsor_link.and(request.get_sponsor()) == Some(address) {
            self.sponsor_link
        } else if address == sender {
            self.sender_link
        } else {
            self.recipient_link.filter(|_| recipient == Some(address))
        }
    }
}

impl ReceiptList {
    pub fn new(block: &Block) -> Self {
        let transaction_count = block.get_transactions().len();
        Self {
            height: block.get_height(),
            bytes: Vec::with_capacity(transaction_count * EXPECTED_RECEIPT_BYTES),
            end_offsets: Vec::with_capacity(transaction_count),
        }
    }

    pub fn push_receipt(
        &mut self,
        ledger: &mut Ledger<'_, '_>,
        request: &Request,
        receipt: Receipt,
        has_fee: bool,
    ) {
        let position = Position { height: self.height, index: self.end_offsets.len() as u32 };
        let failure = receipt.get_failure_reason();
        let (sender, recipient) = request.get_accounts(failure);
        let recipient = recipient.filter(|_| failure.is_none() || ledger.has_version_3());
        append_value(&receipt, &mut self.bytes);
        for (address, has_tag) in [(Some(sender), true), (recipient, true), (ledger.sponsor, false)] {
            let is_linked = address.is_some_and(|address| {
                self.append_link(ledger, (address, position), has_tag, false) || {
                    let may_create = if ledger.has_version_5() {
                        ledger.reserve_history(address, has_fee)
                    } else {
                        (!has_fee || failure.is_none()) && ledger.can_have_account(address)
                    };
                    self.append_link(ledger, (address, position), has_tag, may_create)
                }
            });
            if has_tag && !is_linked {
                append_value(&None::<Link>, &mut self.bytes);
            }
        }
        self.end_offsets.push(self.bytes.len() as u32);
    }

    /// Makes `position` the head of the history of `address`, and appends its link. Returns false if that has no history.
    #[inline]
    fn append_link(
        &mut self,
        ledger: &mut Ledger<'_, '_>,
        (address, position): (Address, Position),
        has_tag: bool,
        may_create: bool,
    ) -> bool {
        let result = ledger.update_heads(address, may_create, |heads, link_offset| {
            let previous = std::mem::replace(&mut heads.history, position);
            // `is_last` is the last byte of a link.
            if previous.height == position.height {
                self.bytes[*link_offset as usize] = 0;
            }
            self.bytes.extend(has_tag.then_some(1));
            append_value(&Link { previous, is_last: true }, &mut self.bytes);
            *link_offset = self.bytes.len() as u32 - 1;
        });
        result.is_some()
    }

    pub fn push_skip(&mut self) {
        append_value(&(Receipt::EMPTY_SUCCESS, [None::<Link>; 2]), &mut self.bytes);
        self.end_offsets.push(self.bytes.len() as u32);
    }

    pub fn into_receipts(self) -> Receipts {
        Receipts::from_encoded(self.bytes, self.end_offsets)
    }
}

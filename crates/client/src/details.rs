//! What a committed transaction does and costs, decoded from proven bytes.

use jonquil_api::{Base64, LookupResult};
use jonquil_exchange::{Charges, LinkedReceipt, Payload, QueryError, Receipt, get_charges_topic};
use jonquil_types::{Address, Transaction, TransactionId};

use crate::topics::verify_topic;
use crate::{Confirmation, TransactionLookup, VerificationError, VerifiedBlock, Verifier};

/// A committed transaction. Every field is verified, and the header of `confirmation` has the time.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct TransactionDetails {
    pub confirmation: Confirmation,
    pub transaction: Transaction,
    /// The operation and the memo. `None` for a skip, and if the payload is malformed, as the receipt then says.
    pub payload: Option<Payload>,
    pub receipt: Receipt,
    /// The sponsor if it has paid, or else the account for which the signer acts.
    pub payer: Address,
    /// What `payer` has paid. `None` before rules version 5, whose blocks state no charges.
    pub charges: Option<Charges>,
}

/// Returns the transaction in `encoded`, if it is that of `confirmation`.
pub(crate) fn verify_transaction_bytes(
    confirmation: &Confirmation,
    encoded: &Base64,
) -> Result<Transaction, VerificationError> {
    let transaction = Transaction::from_bytes(&encoded.decode_bytes()?).ok();
    transaction
        .filter(|it| it.get_id() == confirmation.transaction_id)
        .ok_or(VerificationError::WrongTransaction)
}

impl TransactionDetails {
    fn new(
        confirmation: Confirmation,
        transaction: Transaction,
        charge_page: &[u8],
    ) -> Result<Self, VerificationError> {
        let linked = LinkedReceipt::from_bytes(&confirmation.receipt_bytes).map_err(QueryError::from)?;
        Ok(Self {
            payload: Payload::from_bytes(transaction.get_payload()).ok(),
            payer: linked.get_payer(&transaction),
            charges: Charges::from_page(charge_page, confirmation.index).map_err(QueryError::from)?,
            receipt: linked.receipt,
            confirmation,
            transaction,
        })
    }
}

/// What a lookup proves about a confirmed transaction.
pub(crate) trait LookupAnswer: Sized + Send {
    fn verify_lookup(
        verifier: &Verifier,
        id: TransactionId,
        result: &LookupResult,
    ) -> Result<TransactionLookup<Self>, VerificationError>;

    fn get_confirmation(&self) -> &Confirmation;
}

impl LookupAnswer for Confirmation {
    fn verify_lookup(
        verifier: &Verifier,
        id: TransactionId,
        result: &LookupResult,
    ) -> Result<TransactionLookup<Self>, VerificationError> {
        verifier.verify_transaction(id, &result.result)
    }

    fn get_confirmation(&self) -> &Confirmation {
        self
    }
}

impl LookupAnswer for TransactionDetails {
    fn verify_lookup(
        verifier: &Verifier,
        id: TransactionId,
        result: &LookupResult,
    ) -> Result<TransactionLookup<Self>, VerificationError> {
        verifier.verify_transaction_details(id, result)
    }

    fn get_confirmation(&self) -> &Confirmation {
        &self.confirmation
    }
}

impl Verifier {
    /// [`Self::verify_transaction`] that also requires the bytes and the charges of a confirmed transaction.
    pub fn verify_transaction_details(
        &self,
        id: TransactionId,
        LookupResult { result, transaction, charges, .. }: &LookupResult,
    ) -> Result<TransactionLookup<TransactionDetails>, VerificationError> {
        Ok(match self.verify_transaction(id, result)? {
            TransactionLookup::Confirmed(confirmation) => {
                let encoded = transaction.as_ref().ok_or(VerificationError::MissingMember("transaction"))?;
                let charges = charges.as_ref().ok_or(VerificationError::MissingMember("charges"))?;
                let transaction = verify_transaction_bytes(&confirmation, encoded)?;
                let page =
                    verify_topic(&confirmation.header, get_charges_topic(confirmation.index), charges)?;
                TransactionLookup::Confirmed(TransactionDetails::new(confirmation, transaction, &page)?)
            }
            TransactionLookup::Pending => TransactionLookup::Pending,
            TransactionLookup::Expired => TransactionLookup::Expired,
            TransactionLookup::Unknown => TransactionLookup::Unknown,
        })
    }
}

impl VerifiedBlock {
    /// Returns the transactions in block order. The block must have been read with [`crate::BlockDetail::Full`].
    pub fn decode_transactions(&self) -> Result<Vec<TransactionDetails>, VerificationError> {
        let (block, receipts) = self.contents.as_ref().ok_or(VerificationError::MissingMember("contents"))?;
        let decode_entry = |(index, transaction): (u32, &Transaction)| {
            let confirmation = Confirmation {
                transaction_id: transaction.get_id(),
                header: self.header.clone(),
                index,
                receipt_bytes: receipts.get_receipt(index as usize).unwrap_or_default().to_vec(),
            };
            let page = receipts.events.get_events(get_charges_topic(index));
            TransactionDetails::new(confirmation, transaction.clone(), page)
        };
        (0..).zip(block.get_transactions()).map(decode_entry).collect()
    }
}

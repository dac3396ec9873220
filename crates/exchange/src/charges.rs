//! What each transaction of a block has paid, and what the fee account has received.
//!
//! Released clients reject a receipt with further bytes, so these are events, in the topics above those of the markets.
//! See `journal/charges.md`.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use jonquil_types::{Address, BlockEvents, EventTopic, encode_value};
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};

use crate::ledger::Ledger;
use crate::schema::decode_amount;
use crate::{AssetId, DecodeError, FillFees, MarketId, QUOTE_ASSET, Trade};

/// Its events are a list of [`FeeIncome`].
pub const FEE_INCOME_TOPIC: EventTopic = 1 << MarketId::BITS;
const FIRST_CHARGES_TOPIC: EventTopic = 2 << MarketId::BITS;
/// Transactions whose [`Charges`] share a topic, and so a proof.
const CHARGES_PAGE_LENGTH: u32 = 256;

/// What one transaction has cost its payer, in asset 0.
#[serde_as]
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Charges {
    #[serde_as(as = "DisplayFromStr")]
    pub fee: u64,
    /// The net amount that has moved from the free to the held balance, for new state entries.
    #[serde_as(as = "DisplayFromStr")]
    pub deposit: u128,
    /// The net amount that has moved back, for deleted entries. It is 0 unless `deposit` is.
    #[serde_as(as = "DisplayFromStr")]
    pub refund: u128,
}

/// Whose charges a reader takes from the record of a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChargeRole {
    Payer,
    /// The account that a sponsor has paid for. It has only the refunds of its own deposits, from rules version 6.
    SponsoredAccount,
}

/// What a block states about one transaction.
pub(crate) struct ChargeRecord {
    payer: Charges,
    sponsored_account_refund: u128,
}

/// The sum of the fees in one asset that one block has paid to `account`.
#[serde_as]
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct FeeIncome {
    pub account: Address,
    pub asset: AssetId,
    #[serde_as(as = "DisplayFromStr")]
    pub amount: u128,
}

/// The charges of a block so far.
#[derive(Default)]
pub(crate) struct ChargeList {
    pages: Vec<Vec<u8>>,
    transaction_count: u32,
    fee_sum: u128,
}

/// Returns the topic whose events have the charges of the transaction at `index`.
pub fn get_charges_topic(index: u32) -> EventTopic {
    FIRST_CHARGES_TOPIC + index / CHARGES_PAGE_LENGTH
}

/// Removes `length: u8 ‖ field` from the start of `bytes`, and returns the field.
fn take_field<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = usize::from(*bytes.split_off_first()?);
    bytes.split_off(..length)
}

impl Charges {
    /// Returns those of the payer. `page` is the events of [`get_charges_topic`] for `index`. A block of rules before
    /// version 5 has none, which gives `None`.
    pub fn from_page(page: &[u8], index: u32) -> Result<Option<Self>, DecodeError> {
        ChargeRole::Payer.decode_charges(page, index)
    }
}

impl ChargeRole {
    /// [`Charges::from_page`] for this role.
    pub fn decode_charges(self, mut page: &[u8], index: u32) -> Result<Option<Charges>, DecodeError> {
        if page.is_empty() {
            return Ok(None);
        }
        let record = std::iter::from_fn(|| take_field(&mut page)).nth((index % CHARGES_PAGE_LENGTH) as usize);
        let record = record.and_then(ChargeRecord::decode_record).ok_or(DecodeError("charges"))?;
        Ok(Some(match self {
            Self::Payer => record.payer,
            Self::SponsoredAccount => {
                Charges { refund: record.sponsored_account_refund, ..Charges::default() }
            }
        }))
    }
}

impl From<Charges> for ChargeRecord {
    fn from(payer: Charges) -> Self {
        Self { payer, sponsored_account_refund: 0 }
    }
}

impl ChargeRecord {
    /// An absent field is 0, and further fields are ignored, so that later rules can add some.
    fn decode_record(mut record: &[u8]) -> Option<Self> {
        let mut take_amount =
            || if record.is_empty() { Some(0) } else { decode_amount(take_field(&mut record)?) };
        let payer =
            Charges { fee: take_amount()?.try_into().ok()?, deposit: take_amount()?, refund: take_amount()? };
        Some(Self { payer, sponsored_account_refund: take_amount()? })
    }

    fn encode_record(&self, page: &mut Vec<u8>) {
        let Charges { fee, deposit, refund } = self.payer;
        let (start, amounts) = (page.len(), [fee.into(), deposit, refund, self.sponsored_account_refund]);
        let field_count = amounts.iter().rposition(|amount| *amount > 0).map_or(0, |index| index + 1);
        page.push(0);
        for amount in &amounts[..field_count] {
            let byte_count = (u128::BITS - amount.leading_zeros()).div_ceil(8) as usize;
            page.push(byte_count as u8);
            page.extend_from_slice(&amount.to_le_bytes()[..byte_count]);
        }
        page[start] = (page.len() - start - 1) as u8;
    }
}

impl FeeIncome {
    /// Decodes the events of [`FEE_INCOME_TOPIC`], which are empty for a block without fees.
    pub fn decode_list(bytes: &[u8]) -> Result<Vec<Self>, DecodeError> {
        if bytes.is_empty() {
            return Ok(Vec::new());
        }
        borsh::from_slice(bytes).map_err(|_| DecodeError("fee income"))
    }
}

impl ChargeList {
    pub fn push_charges(&mut self, record: impl Into<ChargeRecord>) {
        let record = record.into();
        if self.transaction_count.is_multiple_of(CHARGES_PAGE_LENGTH) {
            self.pages.push(Vec::with_capacity(4 * CHARGES_PAGE_LENGTH as usize));
        }
        record.encode_record(self.pages.last_mut().expect("the first transaction has added a page"));
        self.transaction_count += 1;
        self.fee_sum += u128::from(record.payer.fee);
    }

    /// Adds the topics, which follow those of the markets in `events`.
    pub fn write_events(self, incomes: &[FeeIncome], events: &mut BlockEvents) {
        if !incomes.is_empty() {
            events.push_topic(FEE_INCOME_TOPIC, encode_value(&incomes));
        }
        (FIRST_CHARGES_TOPIC..).zip(self.pages).for_each(|(topic, page)| events.push_topic(topic, page));
    }
}

impl Ledger<'_, '_> {
    /// Credits the trading fees of the block to the fee account, once per asset. Returns its whole income by ascending asset.
    pub(crate) fn collect_fees(&mut self, charges: &ChargeList) -> Vec<FeeIncome> {
        let (account, mut sums) = (self.fee_account, BTreeMap::<AssetId, u128>::new());
        for (market, Trade { maker_side, fees, .. }) in &self.trades {
            if *fees != FillFees::default() {
                *sums.entry(maker_side.get_paid_asset(*market)).or_default() +=
                    u128::from(fees.taker_fee - fees.maker_rebate);
                *sums.entry(maker_side.get_opposite().get_paid_asset(*market)).or_default() +=
                    u128::from(fees.maker_fee);
            }
        }
        sums.iter().for_each(|(&asset, &amount)| self.credit_free(account, asset, amount));
        // Each transaction has credited its own fee.
        *sums.entry(QUOTE_ASSET).or_default() += charges.fee_sum;
        let incomes = sums.into_iter().map(|(asset, amount)| FeeIncome { account, asset, amount });
        incomes.filter(|income| income.amount > 0).collect()
    }

    /// Returns the charges of the current transaction, and resets them for the next.
    pub(crate) fn take_charges(&mut self) -> ChargeRecord {
        let (fee, change) = (std::mem::take(&mut self.paid_fee), std::mem::take(&mut self.deposit_change));
        let payer =
            Charges { fee, deposit: change.max(0).unsigned_abs(), refund: change.min(0).unsigned_abs() };
        ChargeRecord { payer, sponsored_account_refund: std::mem::take(&mut self.sponsored_account_refund) }
    }
}

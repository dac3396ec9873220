//! A fill as the receipt and the market's events state it.
//!
//! Without trading fees, the encoding is that of rules version 1, which released clients decode. Otherwise the byte of
//! the side has `FEES_FLAG`, and the fees follow the last field.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use jonquil_types::Address;
use serde_with::{DisplayFromStr, serde_as};

use crate::{OrderId, Side};

const FEES_FLAG: u8 = 2;

/// The trading fees of one fill. JSON omits an amount of 0.
#[serde_as]
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    serde::Serialize,
    serde::Deserialize,
)]
#[serde(rename_all = "camelCase", default)]
pub struct FillFees {
    /// Deducted from what the taker receives.
    #[serde_as(as = "DisplayFromStr")]
    #[serde(skip_serializing_if = "is_zero")]
    pub taker_fee: u64,
    /// Deducted from what the maker receives.
    #[serde_as(as = "DisplayFromStr")]
    #[serde(skip_serializing_if = "is_zero")]
    pub maker_fee: u64,
    /// The part of `taker_fee`, and so of its asset, that the maker gets.
    #[serde_as(as = "DisplayFromStr")]
    #[serde(skip_serializing_if = "is_zero")]
    pub maker_rebate: u64,
}

/// One trade between the signer and a resting order, at the price of the resting order.
#[serde_as]
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Fill {
    pub maker: Address,
    #[serde_as(as = "DisplayFromStr")]
    pub maker_order_id: OrderId,
    pub maker_side: Side,
    #[serde_as(as = "DisplayFromStr")]
    pub price: u64,
    #[serde_as(as = "DisplayFromStr")]
    pub quantity: u64,
    #[serde(flatten)]
    pub fees: FillFees,
}

/// A fill with both of its accounts, at the price of the resting order.
#[serde_as]
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Trade {
    /// The index of the taker's transaction in the block.
    pub transaction_index: u32,
    pub taker: Address,
    #[serde_as(as = "DisplayFromStr")]
    pub taker_order_id: OrderId,
    pub maker: Address,
    #[serde_as(as = "DisplayFromStr")]
    pub maker_order_id: OrderId,
    pub maker_side: Side,
    #[serde_as(as = "DisplayFromStr")]
    pub price: u64,
    #[serde_as(as = "DisplayFromStr")]
    pub quantity: u64,
    /// 0 if this trade closed the resting order.
    #[serde_as(as = "DisplayFromStr")]
    pub maker_remaining_quantity: u64,
    #[serde(flatten)]
    pub fees: FillFees,
}

fn is_zero(amount: &u64) -> bool {
    *amount == 0
}

impl FillFees {
    /// Writes `side ‖ fields ‖ fees`.
    fn write_record(
        self,
        side: Side,
        fields: impl BorshSerialize,
        writer: &mut impl io::Write,
    ) -> io::Result<()> {
        if self == Self::default() {
            (side, fields).serialize(writer)
        } else {
            (side as u8 | FEES_FLAG, fields, self).serialize(writer)
        }
    }

    fn read_record<T: BorshDeserialize>(reader: &mut impl io::Read) -> io::Result<(Side, T, Self)> {
        let (flags, fields) = <(u8, T)>::deserialize_reader(reader)?;
        let fees = if flags & FEES_FLAG == 0 { Self::default() } else { Self::deserialize_reader(reader)? };
        if (fees == Self::default()) != (flags & FEES_FLAG == 0) {
            return Err(io::Error::other("the fill has the flag for fees, but no fee"));
        }
        Ok((borsh::from_slice(&[flags & !FEES_FLAG])?, fields, fees))
    }
}

impl BorshSerialize for Fill {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.maker, self.maker_order_id).serialize(writer)?;
        self.fees.write_record(self.maker_side, (self.price, self.quantity), writer)
    }
}

impl BorshDeserialize for Fill {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (maker, maker_order_id) = BorshDeserialize::deserialize_reader(reader)?;
        let (maker_side, (price, quantity), fees) = FillFees::read_record(reader)?;
        Ok(Self { maker, maker_order_id, maker_side, price, quantity, fees })
    }
}

impl BorshSerialize for Trade {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.transaction_index, self.taker, self.taker_order_id, self.maker, self.maker_order_id)
            .serialize(writer)?;
        self.fees.write_record(
            self.maker_side,
            (self.price, self.quantity, self.maker_remaining_quantity),
            writer,
        )
    }
}

impl BorshDeserialize for Trade {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (transaction_index, taker, taker_order_id, maker, maker_order_id) =
            BorshDeserialize::deserialize_reader(reader)?;
        let (maker_side, (price, quantity, maker_remaining_quantity), fees) = FillFees::read_record(reader)?;
        Ok(Self {
            transaction_index,
            taker,
            taker_order_id,
            maker,
            maker_order_id,
            maker_side,
            price,
            quantity,
            maker_remaining_quantity,
            fees,
        })
    }
}

//! Conversions between the chain's values and PostgreSQL's binary formats.

use std::error::Error;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use bytes::{Buf, BufMut, BytesMut};
use jonquil_types::Timestamp;
use tokio_postgres::types::{FromSql, IsNull, ToSql, Type, accepts, to_sql_checked};

const DIGIT_BASE: u16 = 10_000;
/// Digits of `DIGIT_BASE` in an `i128`.
const MAX_DIGIT_COUNT: usize = 10;
const NEGATIVE_SIGN: u16 = 0x4000;

/// An integer of the type `numeric`. `bigint` has only 63 bits, and the chain's amounts have 64 or more.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Numeric(pub i128);

impl From<u64> for Numeric {
    fn from(value: u64) -> Self {
        Self(value.into())
    }
}

impl ToSql for Numeric {
    fn to_sql(&self, _: &Type, output: &mut BytesMut) -> Result<IsNull, Box<dyn Error + Sync + Send>> {
        let (mut digits, mut digit_count, mut rest) = ([0; MAX_DIGIT_COUNT], 0, self.0.unsigned_abs());
        while rest > 0 {
            digits[digit_count] = (rest % u128::from(DIGIT_BASE)) as u16;
            (rest, digit_count) = (rest / u128::from(DIGIT_BASE), digit_count + 1);
        }
        let (weight, sign) = (digit_count.saturating_sub(1), if self.0 < 0 { NEGATIVE_SIGN } else { 0 });
        let header = [digit_count as u16, weight as u16, sign, 0];
        header.iter().chain(digits[..digit_count].iter().rev()).for_each(|word| output.put_u16(*word));
        Ok(IsNull::No)
    }

    accepts!(NUMERIC);
    to_sql_checked!();
}

impl FromSql<'_> for Numeric {
    fn from_sql(_: &Type, mut bytes: &[u8]) -> Result<Self, Box<dyn Error + Sync + Send>> {
        let (digit_count, weight) = (bytes.try_get_i16()?, bytes.try_get_i16()?);
        let (sign, _scale) = (bytes.try_get_u16()?, bytes.try_get_u16()?);
        if ![0, NEGATIVE_SIGN].contains(&sign) || digit_count - 1 > weight {
            return Err("the numeric value is not an integer".into());
        }
        // The encoding omits trailing zero digits.
        let mut digits = (0..=weight).map(|_| i128::from(bytes.try_get_u16().unwrap_or(0)));
        let value =
            digits.try_fold(0i128, |sum, digit| sum.checked_mul(DIGIT_BASE.into())?.checked_add(digit));
        let value = value.ok_or("the numeric value exceeds 127 bits")?;
        Ok(Self(if sign == 0 { value } else { -value }))
    }

    accepts!(NUMERIC);
}

pub fn convert_to_system_time(time: Timestamp) -> SystemTime {
    UNIX_EPOCH + Duration::from_micros(time.0)
}

pub fn convert_to_timestamp(time: SystemTime) -> Timestamp {
    Timestamp(0) + time.duration_since(UNIX_EPOCH).unwrap_or_default()
}

//! Binary values inside JSON.

use std::fmt;
use std::marker::PhantomData;
use std::sync::{Arc, LazyLock};

use base64::Engine;
use base64::engine::Simd;
use base64::engine::general_purpose::PAD;
use borsh::{BorshDeserialize, BorshSerialize};
use jonquil_types::{Block, Receipts};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

static ENGINE: LazyLock<Simd> = LazyLock::new(|| Simd::standard(PAD));

/// Bytes as base64 text. Decoding is a separate step, so that one malformed item fails alone and an
/// item that the receiver already has is never decoded. A clone copies a pointer.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Base64(Arc<String>);

/// The Borsh encoding of a `T`, as [`Base64`].
pub struct Encoded<T>(Base64, PhantomData<fn() -> T>);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("invalid base64: {0}")]
    Base64(String),
    #[error("invalid Borsh encoding: {0}")]
    Borsh(String),
}

impl Base64 {
    pub fn from_bytes(bytes: &[u8]) -> Self {
        Self(ENGINE.encode(bytes).into())
    }

    pub fn decode_bytes(&self) -> Result<Vec<u8>, DecodeError> {
        ENGINE.decode(&*self.0).map_err(|error| DecodeError::Base64(error.to_string()))
    }

    /// Returns at least the first `byte_count` bytes, or all if there are fewer. It does not check the rest.
    pub fn decode_prefix(&self, byte_count: usize) -> Option<Vec<u8>> {
        ENGINE.decode(&self.0.as_bytes()[..self.0.len().min(4 * byte_count.div_ceil(3))]).ok()
    }
}

impl<T: BorshSerialize + BorshDeserialize> Encoded<T> {
    pub fn from_value(value: &T) -> Self {
        Self(Base64::from_bytes(&jonquil_types::encode_value(value)), PhantomData)
    }

    pub fn decode_value(&self) -> Result<T, DecodeError> {
        borsh::from_slice(&self.0.decode_bytes()?).map_err(|error| DecodeError::Borsh(error.to_string()))
    }
}

impl<T> Encoded<T> {
    /// Returns the length of the base64 text.
    pub fn get_size(&self) -> usize {
        self.0.0.len()
    }
}

impl Encoded<(Arc<Block>, Receipts)> {
    /// As [`Self::from_value`], without a copy of `receipts`.
    pub fn from_contents(block: &Block, receipts: &Receipts) -> Self {
        Self(Base64::from_bytes(&jonquil_types::encode_value(&(block, receipts))), PhantomData)
    }
}

impl fmt::Debug for Base64 {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Base64({} characters)", self.0.len())
    }
}

impl<T> fmt::Debug for Encoded<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl<T> Clone for Encoded<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone(), PhantomData)
    }
}

impl<T> Serialize for Encoded<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.serialize(serializer)
    }
}

impl<'de, T> Deserialize<'de> for Encoded<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Self(Base64::deserialize(deserializer)?, PhantomData))
    }
}

//! Integer newtypes. Arithmetic saturates, because peers choose many of the operands.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

macro_rules! define_counter {
    ($(#[$documentation:meta])* $name:ident($integer:ty)) => {
        $(#[$documentation])*
        #[derive(
            Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash,
            BorshSerialize, BorshDeserialize, Serialize, Deserialize,
        )]
        pub struct $name(pub $integer);

        impl std::ops::Add<$integer> for $name {
            type Output = Self;

            fn add(self, count: $integer) -> Self {
                Self(self.0.saturating_add(count))
            }
        }

        impl std::ops::Sub<$integer> for $name {
            type Output = Self;

            fn sub(self, count: $integer) -> Self {
                Self(self.0.saturating_sub(count))
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

define_counter!(
    /// Position of a block in the chain. Height 0 is the genesis state; the first block has height 1.
    Height(u64)
);
define_counter!(
    /// Attempt to decide one height, from 0.
    Round(u32)
);
define_counter!(
    /// The heights that share one validator set. Epoch 0 has the set of the genesis file.
    Epoch(u32)
);
define_counter!(
    /// Position of a validator in the validator set of one epoch.
    ValidatorIndex(u16)
);

impl ValidatorIndex {
    pub fn to_usize(self) -> usize {
        self.0.into()
    }
}

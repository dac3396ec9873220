//! Clock readings as plain values, so that protocol code never reads a clock.

use std::ops::{Add, Sub};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

fn convert_to_micros(duration: Duration) -> u64 {
    u64::try_from(duration.as_micros()).unwrap_or(u64::MAX)
}

macro_rules! define_time {
    ($(#[$documentation:meta])* $name:ident) => {
        $(#[$documentation])*
        #[derive(
            Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash,
            BorshSerialize, BorshDeserialize, Serialize, Deserialize,
        )]
        pub struct $name(pub u64);

        impl Add<Duration> for $name {
            type Output = Self;

            fn add(self, duration: Duration) -> Self {
                Self(self.0.saturating_add(convert_to_micros(duration)))
            }
        }

        impl Sub<Duration> for $name {
            type Output = Self;

            fn sub(self, duration: Duration) -> Self {
                Self(self.0.saturating_sub(convert_to_micros(duration)))
            }
        }

        /// The difference is zero when `earlier` is the later time.
        impl Sub for $name {
            type Output = Duration;

            fn sub(self, earlier: Self) -> Duration {
                Duration::from_micros(self.0.saturating_sub(earlier.0))
            }
        }
    };
}

define_time!(
    /// Wall-clock or block time, in microseconds since the Unix epoch.
    Timestamp
);
define_time!(
    /// Monotonic time, in microseconds since an arbitrary origin. All timers use it.
    MonotonicTime
);

impl Timestamp {
    pub fn get_distance(self, other: Self) -> Duration {
        Duration::from_micros(self.0.abs_diff(other.0))
    }

    /// Returns UTC with microseconds. The format ends with the year 9999, and so does the result.
    pub fn to_rfc3339(self) -> String {
        const MAX_MICROS: u64 = 253_402_300_799_999_999;
        let time = UNIX_EPOCH + Duration::from_micros(self.0.min(MAX_MICROS));
        humantime::format_rfc3339_micros(time).to_string()
    }

    /// Reads the system clock. Protocol code receives [`Now`] instead.
    pub fn read_system_clock() -> Self {
        Self(convert_to_micros(SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()))
    }
}

/// One reading of both clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    pub monotonic: MonotonicTime,
    pub wall: Timestamp,
}

//! Two kinds of time, kept apart by their types. Both count microseconds.

use std::ops::{Add, Sub};
use std::time::Duration;

use minicbor::{Decode, Encode};

macro_rules! microseconds {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
        #[cbor(transparent)]
        pub struct $name(pub u64);

        impl $name {
            pub const MAX: Self = Self(u64::MAX);

            /// The time from `earlier` to this, or zero if it is not earlier.
            pub fn since(self, earlier: Self) -> Duration {
                Duration::from_micros(self.0.saturating_sub(earlier.0))
            }
        }

        impl Add<Duration> for $name {
            type Output = Self;

            fn add(self, span: Duration) -> Self {
                Self(self.0.saturating_add(u64::try_from(span.as_micros()).unwrap_or(u64::MAX)))
            }
        }

        impl Sub<Duration> for $name {
            type Output = Self;

            fn sub(self, span: Duration) -> Self {
                Self(self.0.saturating_sub(u64::try_from(span.as_micros()).unwrap_or(u64::MAX)))
            }
        }
    };
}

microseconds! {
    /// A reading of a site's clock: roughly the time since the Unix epoch, though safety never depends on that.
    Tick
}

microseconds! {
    /// A reading of one process's monotonic clock. It means nothing to any other process.
    Moment
}

impl Tick {
    pub fn previous(self) -> Self {
        Self(self.0.saturating_sub(1))
    }

    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

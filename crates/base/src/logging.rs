//! Which statements a node writes to its log. A cluster, a role and a session can each ask for more.

use std::time::Duration;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

/// PostgreSQL's `log_statement`. Each includes those before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode)]
#[serde(rename_all = "lowercase")]
#[cbor(index_only)]
pub enum LoggedKinds {
    #[default]
    #[n(0)]
    None,
    #[n(1)]
    Ddl,
    #[n(2)]
    Mod,
    #[n(3)]
    All,
}

/// PostgreSQL's `log_min_duration_statement`, in milliseconds. A negative one logs nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(transparent)]
pub struct LoggedDuration(pub i32);

impl LoggedKinds {
    pub fn named(name: &str) -> Option<Self> {
        let all = [("none", Self::None), ("ddl", Self::Ddl), ("mod", Self::Mod), ("all", Self::All)];
        all.into_iter().find(|(known, _)| known.eq_ignore_ascii_case(name)).map(|(_, kinds)| kinds)
    }
}

impl LoggedDuration {
    pub fn includes(self, time: Duration) -> bool {
        u64::try_from(self.0).is_ok_and(|least| time >= Duration::from_millis(least))
    }
}

impl Default for LoggedDuration {
    fn default() -> Self {
        Self(-1)
    }
}

//! How long a site keeps its change feeds, and how a replication slot asks it to keep them longer.

use std::time::Duration;

use bytes::Bytes;
use minicbor::{Decode, Encode};

use crate::{Fragment, OwnerId, TableId, Tick};

const HOLD: u8 = b'h';

/// The choices about feeds under `[settings]` in the cluster file. `None` is the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct FeedSettings {
    /// How long a change is kept that no slot needs.
    #[n(0)]
    pub keep: Option<Duration>,
    /// The most that all such changes of a site may come to.
    #[n(1)]
    pub mib: Option<u32>,
    /// The most that a site's feeds may come to for the sake of its slots.
    #[n(2)]
    pub slot_mib: Option<u32>,
}

/// A row of [`Fragment::slots`] that keeps the site's changes after some tick. Its value begins with that tick, and the rest is
/// its writer's business. From format 12 on.
pub struct FeedHold;

impl Fragment {
    /// Where a site, named as an owner, keeps its replication slots.
    pub fn slots(owner: OwnerId) -> Self {
        Self { table: TableId::SLOTS, owner }
    }
}

impl FeedHold {
    /// What the keys of all of a site's holds begin with.
    pub fn prefix(owner: OwnerId) -> Bytes {
        Fragment::slots(owner).key(&[HOLD])
    }

    pub fn key(owner: OwnerId, name: &str) -> Bytes {
        [&Self::prefix(owner)[..], name.as_bytes(), &[0]].concat().into()
    }

    pub fn value(after: Tick, rest: &[u8]) -> Bytes {
        [&after.0.to_be_bytes(), rest].concat().into()
    }

    /// The owner and the name, if `key` is a hold's.
    #[inline]
    pub fn of_key(key: &[u8]) -> Option<(OwnerId, &str)> {
        let fragment = Some(Fragment::of(key)).filter(|it| it.table == TableId::SLOTS)?;
        let [HOLD, name @ .., 0] = &key[Fragment::BYTES..] else { return None };
        Some((fragment.owner, str::from_utf8(name).ok()?))
    }

    pub fn of_value(value: &[u8]) -> Option<(Tick, &[u8])> {
        value.split_first_chunk().map(|(tick, rest)| (Tick(u64::from_be_bytes(*tick)), rest))
    }
}

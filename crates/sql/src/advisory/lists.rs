//! Who holds each lock: one doubly linked list for each lock and mode. This is a disk format, from format 13 on.
//!
//! A scan would pass the deletions of all earlier holders, and one row for a lock would grow with those who share it. A list is
//! searched and changed by reading a few keys. Its head is a row that names the first holder. A holder has a row of links only
//! while it has a neighbour.

use bytes::Bytes;
use minicbor::{Decode, Encode};
use tidemark_base::{Access, encoding};

use super::{Lock, decode, fragment};
use crate::error::Result;

/// With anything after it, this sorts behind every holder's key.
pub(super) const PREFIX: [u8; 8] = [0xFF; 8];

/// The key of its head.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct List(Bytes);

#[derive(Clone, Copy, Default, PartialEq, Eq, Encode, Decode)]
struct Links {
    #[n(0)]
    previous: Option<u64>,
    #[n(1)]
    next: Option<u64>,
}

impl List {
    pub fn of(Lock { key: (first, second), is_shared, table_mode }: Lock, access: &dyn Access) -> Self {
        let mode = table_mode.map_or(u8::from(is_shared), |mode| 2 + mode.wrapping_sub(1) % 8);
        let kind = [u8::from(second.is_some()), mode];
        Self(
            fragment(access)
                .key(&[&PREFIX[..], &first.to_be_bytes(), &second.unwrap_or(0).to_be_bytes(), &kind].concat()),
        )
    }

    /// Those whose holders keep out one who wants `lock`.
    pub fn against(lock: Lock, access: &dyn Access) -> Vec<Self> {
        let modes = match lock.table_mode {
            None => Vec::from([false, true].map(|is_shared| Lock { is_shared, ..lock })),
            Some(_) => Vec::from_iter((1..=8).map(|mode| Lock { table_mode: Some(mode), ..lock })),
        };
        modes.into_iter().filter(|held| held.excludes(lock)).map(|held| Self::of(held, access)).collect()
    }

    pub fn first(&self, access: &mut dyn Access) -> Result<Option<u64>> {
        access.get(&self.0)?.map(|row| decode(&row.value)).transpose()
    }

    pub fn after(&self, holder: u64, access: &mut dyn Access) -> Result<Option<u64>> {
        Ok(self.links(holder, access)?.next)
    }

    /// It must not be in the list.
    pub fn add(&self, holder: u64, access: &mut dyn Access) -> Result {
        if let Some(first) = self.first(access)? {
            self.change(first, |links| links.previous = Some(holder), access)?;
            self.change(holder, |links| links.next = Some(first), access)?;
        }
        self.set_first(Some(holder), access)
    }

    /// It must be in the list.
    pub fn remove(&self, holder: u64, access: &mut dyn Access) -> Result {
        let Links { previous, next } = self.change(holder, |links| *links = Links::default(), access)?;
        if let Some(next) = next {
            self.change(next, |links| links.previous = previous, access)?;
        }
        match previous {
            Some(previous) => self.change(previous, |links| links.next = next, access).map(drop),
            None => self.set_first(next, access),
        }
    }

    fn set_first(&self, first: Option<u64>, access: &mut dyn Access) -> Result {
        match first {
            Some(first) => drop(access.put(self.0.clone(), encoding::encode(&first).into())?),
            None => access.delete(self.0.clone())?,
        }
        Ok(())
    }

    fn links(&self, holder: u64, access: &mut dyn Access) -> Result<Links> {
        access.get(&self.key_of(holder))?.map_or(Ok(Links::default()), |row| decode(&row.value))
    }

    /// Returns what they were before.
    fn change(&self, holder: u64, change: impl FnOnce(&mut Links), access: &mut dyn Access) -> Result<Links> {
        let before = self.links(holder, access)?;
        let mut links = before;
        change(&mut links);
        if links != Links::default() {
            access.put(self.key_of(holder), encoding::encode(&links).into())?;
        } else if links != before {
            access.delete(self.key_of(holder))?;
        }
        Ok(before)
    }

    fn key_of(&self, holder: u64) -> Bytes {
        [&self.0[..], &holder.to_be_bytes()].concat().into()
    }
}

//! Lets a plan read the catalog's keys again without looking at them, for as long as the catalog stays the same.

use std::sync::Weak;

use crate::Position;

/// Keys of [`Fragment::SCHEMA`](crate::Fragment::SCHEMA), packed so that noting them all is one copy.
#[derive(Default)]
pub struct CatalogKeys {
    pub bytes: Vec<u8>,
    pub lengths: Vec<u32>,
}

/// Says under which contents of the catalog some [`CatalogKeys`] were read. Only the access that gave it can tell what it means.
#[derive(Clone)]
pub struct CatalogMark {
    /// Its address stands for the contents, which never change in place. The reference keeps the address from being used again.
    pub contents: Weak<dyn Send + Sync>,
    /// Of the newest version among those keys, deletions included.
    pub newest: Position,
}

impl CatalogKeys {
    pub fn iter(&self) -> impl Iterator<Item = &[u8]> {
        let mut rest = &self.bytes[..];
        self.lengths.iter().map_while(move |&length| rest.split_off(..length as usize))
    }
}

impl<'a> FromIterator<&'a [u8]> for CatalogKeys {
    fn from_iter<Keys: IntoIterator<Item = &'a [u8]>>(keys: Keys) -> Self {
        let mut all = Self::default();
        for key in keys {
            all.bytes.extend_from_slice(key);
            all.lengths.push(key.len() as u32);
        }
        all
    }
}

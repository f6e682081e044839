//! Where the rows that are to replace a copy of a lost site's wait until all of them have come.
//!
//! Their source may be lost too, and the old copy is then the best that is left. So a gathering's chunks are stored as records,
//! beside it. The entry that brings the last one removes the old copy, and the site then takes the chunks off the shelf through
//! its own log. That needs no other site, and the site takes no step of any change meanwhile. So whatever is lost, and
//! whenever, the next change finds either the old copy or the new one, whole.

use bytes::Bytes;
use minicbor::{Decode, Encode};
use tidemark_base::{SiteId, Span};
use tidemark_wire::stream::Item;

use crate::codec::{decode, encode};
use crate::{DiskError, RecordWrite, Store};

const PREFIX: &[u8] = b"h";

/// Counts the chunks from one source.
#[derive(Clone, Copy, Debug, Default, Encode, Decode)]
pub(crate) struct Shelf {
    #[n(0)]
    pub(super) put: u64,
    #[n(1)]
    pub(super) taken: u64,
}

impl Shelf {
    /// For the chunk that has just been counted.
    pub(super) fn put_last(self, source: SiteId, items: &Vec<Item>) -> RecordWrite {
        RecordWrite::Put { key: key(source, self.put - 1), value: encode(items) }
    }

    pub fn read_next(self, source: SiteId, store: &dyn Store) -> Result<Vec<Item>, DiskError> {
        let lacking = || DiskError::Corrupt(format!("the store lacks a gathered chunk: {self:?}"));
        decode(&store.record(&key(source, self.taken))?.ok_or_else(lacking)?)
    }

    pub(super) fn delete_all() -> RecordWrite {
        let Span { start, end } = Span::prefix(PREFIX);
        RecordWrite::DeleteRange { start, end }
    }
}

fn key(source: SiteId, index: u64) -> Bytes {
    [PREFIX, &source.0.to_be_bytes(), &index.to_be_bytes()].concat().into()
}

//! What the record of a request id says of where its transaction wrote, and how backups and restores amend that.

use std::collections::BTreeSet;

use minicbor::{Decode, Encode};

use crate::{LayoutId, OwnerId, Position, SiteId, encoding};

/// The index of the provenance in the header with which the executor begins a record.
const FIELD: u64 = 14;
/// From this index on, the fields of that header may be null.
const FIRST_OPTIONAL_FIELD: u64 = 9;

/// Where a transaction ran, and the layouts and owners that it wrote.
#[derive(Encode, Decode)]
pub struct Provenance {
    #[n(0)]
    pub site: SiteId,
    #[n(1)]
    pub parts: BTreeSet<(LayoutId, OwnerId)>,
    /// Where it committed. It is added for a backup, since the id's row gets another position when it is restored.
    #[n(2)]
    pub position: Option<Position>,
    #[n(3)]
    pub doubt: Option<Doubt>,
}

/// Says that a copy which was kept of a lost site's rows may lack some of the transaction's.
#[derive(Clone, Copy, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub enum Doubt {
    /// The heir may know better, by its receipts.
    #[n(0)]
    AtHeir,
    /// The id has since been restored into another cluster, which has neither the cuts nor the receipts.
    #[n(1)]
    ForGood,
    /// Some of its rows have yet to be loaded from the backup that the id came from.
    #[n(2)]
    UntilLoaded,
}

impl Provenance {
    /// Whether the loading of a backup has yet to say what has become of its writes.
    pub fn is_unsettled(&self) -> bool {
        matches!(self.doubt, None | Some(Doubt::UntilLoaded))
    }

    /// What is left of it in a cluster whose numbers mean something else.
    pub fn in_other_cluster(self) -> Option<Self> {
        self.doubt.map(|_| Self { doubt: Some(Doubt::ForGood), parts: BTreeSet::new(), ..self })
    }

    /// The record whose row was written at `position`, as a backup gives it.
    pub fn stamp(record: &[u8], position: Position) -> Vec<u8> {
        Self::replace(record, |it| Some(Self { position: it.position.or(Some(position)), ..it }))
    }

    /// Whether the record has had one, and has lost it in a restore or when an heir got all its rows.
    pub fn was_dropped(record: &[u8]) -> bool {
        at_field(record).is_some_and(|mut it| it.null().is_ok())
    }

    pub fn of(record: &[u8]) -> Option<Self> {
        at_field(record)?.decode().ok()
    }

    /// The record with this provenance, also if its header ends before that field.
    pub fn set(record: &[u8], provenance: Option<Self>) -> Vec<u8> {
        let with_it = || {
            let mut decoder = minicbor::Decoder::new(record);
            let count = decoder.array().ok()?.filter(|&count| count >= FIRST_OPTIONAL_FIELD)?;
            let mut encoder = minicbor::Encoder::new(Vec::new());
            encoder.array(count.max(FIELD + 1)).ok()?;
            for field in 0..=FIELD {
                let start = decoder.position();
                if field < count {
                    decoder.skip().ok()?;
                }
                match field {
                    FIELD => _ = encoder.encode(&provenance).ok()?,
                    _ if field < count => encoder.writer_mut().extend(&record[start..decoder.position()]),
                    _ => _ = encoder.null().ok()?,
                }
            }
            Some([encoder.writer(), &record[decoder.position()..]].concat())
        };
        with_it().unwrap_or_else(|| record.to_vec())
    }

    /// The record with another provenance, if it has one.
    pub fn replace(record: &[u8], replace: impl FnOnce(Self) -> Option<Self>) -> Vec<u8> {
        let replaced = || {
            let mut decoder = at_field(record)?;
            let before = &record[..decoder.position()];
            let new = encoding::encode(&replace(decoder.decode().ok()?));
            Some([before, &new, &record[decoder.position()..]].concat())
        };
        replaced().unwrap_or_else(|| record.to_vec())
    }
}

fn at_field(record: &[u8]) -> Option<minicbor::Decoder<'_>> {
    let mut decoder = minicbor::Decoder::new(record);
    decoder.array().ok()?.filter(|&fields| fields > FIELD)?;
    (0..FIELD).try_for_each(|_| decoder.skip()).ok()?;
    Some(decoder)
}

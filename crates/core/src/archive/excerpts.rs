//! Cuts a log entry down to what its site has committed, and turns that back into versions.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidemark_wire::event::Event;
use tidemark_wire::piece::{Piece, StageId};
use tidemark_wire::schema::SchemaEvent;
use tidemark_wire::stream::{Item, Update};

use crate::codec::{decode_sharing, encode};
use crate::large_update::{FeedOrder, LargeUpdate};
use crate::{DiskError, LogEntry, Version};

/// The site's own updates and their pieces, and the changes of the catalog that it has adopted. `None` if there are none.
pub fn excerpt(entry: &LogEntry) -> Result<Option<Bytes>, DiskError> {
    let events: Vec<Event> = if entry.data.is_empty() { Vec::new() } else { decode_sharing(&entry.data)? };
    let items = Vec::from_iter(events.into_iter().filter_map(|event| match event {
        Event::Publish(Item::Notice { .. }) => None,
        // A receipt speaks of the copies of this history.
        Event::Publish(Item::Update(update)) => update.part_in(|it| !it.is_receipts()).map(Item::Update),
        Event::Publish(item) => Some(item),
        Event::Schema(SchemaEvent::Adopt(it)) => Some(Item::Update(it.change.catalog.clone())),
        _ => None,
    }));
    Ok((!items.is_empty()).then(|| encode(&items)))
}

/// Reads one site's excerpts, each once and in the order of its log.
#[derive(Default)]
pub struct Replay {
    staged: BTreeMap<StageId, Vec<Piece>>,
}

impl Replay {
    pub fn take(&mut self, excerpt: &Bytes, mut found: impl FnMut((Bytes, Version))) -> Result<(), DiskError> {
        for item in decode_sharing::<Vec<Item>>(excerpt)? {
            match item {
                Item::Piece { stage, piece } => self.staged.entry(stage).or_default().push(piece),
                Item::Discard { stage, .. } => drop(self.staged.remove(&stage)),
                Item::Notice { .. } => {}
                Item::Update(Update { position, mut writes, manifest }) => {
                    if let Some(manifest) = manifest {
                        let lacking = || DiskError::Corrupt(format!("the update at {position} lacks its pieces"));
                        let pieces = self.staged.remove(&manifest.stage).ok_or_else(lacking)?;
                        let large = LargeUpdate::new(position, FeedOrder::Absent, pieces);
                        writes.extend((0..large.section_count()).flat_map(|it| large.section_writes(it, usize::MAX).0));
                    }
                    writes.into_iter().for_each(|write| found(write.into_version(position)));
                }
            }
        }
        Ok(())
    }
}

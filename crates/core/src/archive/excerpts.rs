//! Cuts a log entry down to what its site has committed, and turns that back into versions.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidemark_base::{Plan, Position, Stage};
use tidemark_wire::change::Adoption;
use tidemark_wire::event::Event;
use tidemark_wire::piece::{Piece, StageId};
use tidemark_wire::schema::SchemaEvent;
use tidemark_wire::stream::{Item, Update};

use crate::codec::{decode_sharing, encode};
use crate::large_update::{FeedOrder, LargeUpdate};
use crate::{DiskError, LogEntry, Version};

/// A step of a change of placement, as far as it bears on what was in force when.
pub struct Turn {
    /// With the first step of a change: the plan that it replaces.
    pub old: Option<Plan>,
    /// The last position under that plan. It is [`Position::MAX`] while no site can have left it.
    pub through: Position,
}

/// Reads one site's entries, in the order of its log.
#[derive(Clone, Copy)]
pub struct Excerpter {
    /// How far the site had got, by its clock or its commits.
    pub reached: Position,
}

impl Excerpter {
    /// The site's own updates and their pieces, and the changes of the catalog that it has adopted. `None` if there are none.
    pub fn excerpt(&mut self, entry: &LogEntry, turns: &mut Vec<Turn>) -> Result<Option<Bytes>, DiskError> {
        let events: Vec<Event> = if entry.data.is_empty() { Vec::new() } else { decode_sharing(&entry.data)? };
        let has_late_lane = events.iter().any(|it| matches!(it, Event::AdvanceLate { .. }));
        let mut items = Vec::new();
        for event in events {
            match event {
                Event::Advance(_) if has_late_lane => {}
                Event::Advance(tick) | Event::AdvanceLate { clock: tick, .. } => {
                    self.reached = self.reached.max(Position { tick, ..Position::MIN });
                }
                Event::Publish(Item::Notice { .. }) => {}
                Event::Publish(Item::Update(update)) => {
                    self.reached = self.reached.max(update.position);
                    // A receipt speaks of the copies of this history.
                    items.extend(update.part_in(|it| !it.is_receipts()).map(Item::Update));
                }
                Event::Publish(item) => items.push(item),
                Event::Schema(SchemaEvent::Adopt(it)) => items.push(Item::Update(it.change.catalog.clone())),
                Event::Adopt(adoption) => turns.extend(self.turn(&adoption)),
                _ => {}
            }
        }
        Ok((!items.is_empty()).then(|| encode(&items)))
    }

    fn turn(&self, Adoption { step, change, .. }: &Adoption) -> Option<Turn> {
        let through = match step.stage {
            Stage::Announce | Stage::Clear | Stage::Fill => Position::MAX,
            // Every site was at the fill by this tick, and none commits at it once it has left the fill.
            Stage::Fence => Position::end_of(step.after),
            Stage::Switch | Stage::Settled => change.as_ref().map(|_| self.reached)?,
        };
        Some(Turn { old: change.as_ref().map(|it| it.old.to_plan()), through })
    }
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

//! Cuts a log entry down to what its site has committed, and turns that back into versions.

use std::collections::BTreeMap;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use tidemark_base::{Fragment, LayoutId, OwnerId, Plan, Position, SiteId, Stage, Tick, adapter};
use tidemark_wire::change::Adoption;
use tidemark_wire::event::Event;
use tidemark_wire::piece::{Piece, StageId};
use tidemark_wire::schema::SchemaEvent;
use tidemark_wire::stream::{Item, Update, Write};

use crate::codec::{decode_sharing, encode};
use crate::large_update::{FeedOrder, LargeUpdate};
use crate::{DiskError, LogEntry, LogIndex, Version};

/// A step of a change of placement, as far as it bears on what was in force when.
pub struct Turn {
    /// With the first step of a change: the plan that it replaces.
    pub old: Option<Plan>,
    /// The last position under that plan. It is [`Position::MAX`] while no site can have left it.
    pub through: Position,
}

/// What a backup keeps of one entry.
#[derive(Encode, Decode)]
pub struct Excerpt {
    #[n(0)]
    pub entry: LogIndex,
    #[cbor(n(1), with = "adapter")]
    pub items: Bytes,
    /// See [`Event::Date`].
    #[n(2)]
    pub date: Option<Tick>,
    /// The last update of each other site that has come since the excerpt before. Whatever the clocks say, the site committed this
    /// entry after those.
    #[n(3)]
    pub heard: Option<BTreeMap<SiteId, Position>>,
}

pub struct Commit {
    pub position: Position,
    /// If so, it is in every site's excerpts, from when that has heard of it.
    pub changes_schema: bool,
}

impl Excerpt {
    pub fn commits(&self) -> Result<Vec<Commit>, DiskError> {
        let commit = |item| match item {
            Item::Update(update) if update.fragments().any(|it| !it.is_receipts()) => {
                Some(Commit { position: update.position, changes_schema: update.fragments().any(|it| it.is_catalog()) })
            }
            _ => None,
        };
        Ok(decode_sharing::<Vec<Item>>(&self.items)?.into_iter().filter_map(commit).collect())
    }
}

/// Dates an entry that a backup will have a commit of.
pub(crate) fn date(events: &mut Vec<Event>, time: Tick) {
    if events.iter().any(|it| matches!(it, Event::Publish(Item::Update(_)) | Event::Schema(SchemaEvent::Adopt(_)))) {
        events.push(Event::Date(time));
    }
}

/// Reads one site's entries, in the order of its log.
pub struct Excerpter {
    /// How far the site had got, by its clock or its commits.
    reached: Position,
    heard: Option<BTreeMap<SiteId, Position>>,
}

impl Excerpter {
    pub fn new(reached: Position) -> Self {
        Self { reached, heard: None }
    }

    /// The site's own updates and their pieces, and the changes of the catalog that it has adopted. `None` if there are none.
    ///
    /// Its updates to rows that it `shares` may build on a request that another member never saves. So it keeps those ids too.
    pub fn excerpt(
        &mut self,
        entry: &LogEntry,
        shares: impl Fn(OwnerId) -> bool,
        turns: &mut Vec<Turn>,
    ) -> Result<Option<Excerpt>, DiskError> {
        let events: Vec<Event> = if entry.data.is_empty() { Vec::new() } else { decode_sharing(&entry.data)? };
        let has_late_lane = events.iter().any(|it| matches!(it, Event::AdvanceLate { .. }));
        let (mut items, mut date) = (Vec::new(), None);
        for event in events {
            match event {
                Event::Date(time) => date = Some(time),
                Event::Receive { writer, .. } | Event::Reseed { writer, .. } | Event::Fill { source: writer, .. } => {
                    for update in event.updates() {
                        self.heard.get_or_insert_default().insert(writer, update.position);
                        items.extend(receipts_in(update, &shares).map(Item::Update));
                    }
                }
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
        let entry = entry.id.index;
        Ok((!items.is_empty()).then(|| Excerpt { entry, items: encode(&items), date, heard: self.heard.take() }))
    }

    /// What has been heard since the last excerpt, up to `entry`. Another reader may go on from there.
    pub fn rest(&mut self, entry: LogIndex) -> Option<Excerpt> {
        Some(Excerpt { entry, heard: Some(self.heard.take()?), items: encode(&Vec::<Item>::new()), date: None })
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

/// Only their keys, as in a base.
fn receipts_in(update: &Update, shares: impl Fn(OwnerId) -> bool) -> Option<Update> {
    let is_kept = |it: Fragment| it.is_receipts() && it.placed_as().0 >= LayoutId::PRIVATE && shares(it.owner);
    let receipts = update.writes.iter().filter(|it| is_kept(Fragment::of(&it.key)));
    let keys = Vec::from_iter(receipts.map(|it| Write { value: Bytes::new(), ..it.clone() }));
    (!keys.is_empty()).then(|| Update::whole(update.position, keys))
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

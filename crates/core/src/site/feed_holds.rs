//! What the site's replication slots ask it to keep of its feeds.
//!
//! A slot is a row, which the SQL layer writes. Every member notes those writes as it applies them, so all trim alike. Nothing
//! here bears on safety: a consumer whose changes are gone is told so by the feed itself.

use std::collections::BTreeMap;

use minicbor::{Decode, Encode};
use tidemark_base::{FeedHold, Operation, OwnerId, Tick};
use tidemark_wire::event::Event;

#[derive(Clone, Debug, Default, Encode, Decode)]
#[cbor(transparent)]
pub(super) struct Holds(BTreeMap<String, Hold>);

#[derive(Clone, Copy, Debug, Encode, Decode)]
pub(super) struct Hold {
    /// The changes after this tick are wanted.
    #[n(0)]
    pub after: Tick,
    /// The last tick of which wanted changes were dropped for lack of room. Until the slot has passed that, it holds nothing.
    #[n(1)]
    overrun_through: Tick,
}

impl Hold {
    pub fn is_overrun(self) -> bool {
        self.after < self.overrun_through
    }
}

impl Holds {
    /// `owner` is the site itself. A standby or an heir has other sites' slots too, and keeps nothing for them.
    pub fn note(holds: &mut Option<Self>, owner: OwnerId, events: &[Event]) {
        for write in events.iter().flat_map(Event::updates).flat_map(|update| update.writes.iter()) {
            let Some((_, name)) = FeedHold::of_key(&write.key).filter(|it| it.0 == owner) else { continue };
            let all = &mut holds.get_or_insert_default().0;
            match FeedHold::of_value(&write.value).filter(|_| write.operation != Operation::Delete) {
                None => drop(all.remove(name)),
                Some((after, _)) => {
                    all.entry(name.to_owned()).or_insert(Hold { after, overrun_through: Tick(0) }).after = after
                }
            }
        }
    }

    /// Whether a slot wants a change at `tick`.
    pub fn want(&self, tick: Tick) -> bool {
        self.0.values().any(|hold| !hold.is_overrun() && hold.after < tick)
    }

    pub fn note_dropped_through(&mut self, tick: Tick) {
        self.0.values_mut().for_each(|hold| hold.overrun_through = hold.overrun_through.max(tick));
    }

    pub fn iter(&self) -> impl Iterator<Item = (&str, Hold)> {
        self.0.iter().map(|(name, hold)| (name.as_str(), *hold))
    }
}

//! Compares positions with the wall clocks, which they may run ahead of or trail.

use tidemark_base::{Fragment, Position, encoding};
use tidemark_core::archive::Replay;

use super::{Choice, Inventory, Thread};
use crate::layout::{Segment, SegmentName};

impl Inventory<'_> {
    /// How far positions were ahead of a wall clock when the choice's last segments were saved, at least.
    pub fn lead_over_clocks(&self, choice: &Choice) -> anyhow::Result<std::time::Duration> {
        let mut micros = 0;
        for (site, Thread { chain, segments, .. }) in &choice.sites {
            let lead = |segment: SegmentName| {
                let saved_at = self.bucket.value::<Segment>(&chain.segment(segment))?.saved_at;
                anyhow::Ok(saved_at.map_or(0, |at| segment.complete.tick.0.saturating_sub(at)))
            };
            let last = *segments.last().expect("a segment has proved it");
            // A segment that leaps over the position was dated by the wrong clock itself. A later one shows the lead.
            let newest = *self.sites[site][chain].segments.last().unwrap_or(&last);
            let leap = last.complete.tick.0.saturating_sub(choice.position.tick.0);
            micros = micros.max(lead(last)?).max(lead(newest)?.min(leap));
        }
        Ok(std::time::Duration::from_micros(micros))
    }

    /// The first position in the choice that is known to have been committed after the time which its position tells.
    pub fn first_belated(&self, choice: &Choice) -> anyhow::Result<Option<Position>> {
        let (mut first, time) = (Position::MAX, choice.position.tick.0);
        for Thread { chain, base, segments, .. } in choice.sites.values() {
            let [.., last_but_one, _] = segments[..] else { continue };
            if self.bucket.value::<Segment>(&chain.segment(last_but_one))?.saved_at <= Some(time) {
                continue;
            }
            let (mut replay, mut entry, mut is_late) = (Replay::default(), base.entry, false);
            base.staged.iter().try_for_each(|staged| replay.take(staged, drop))?;
            let contents = self.bucket.get_each(segments.iter().map(|&it| chain.segment(it)), 16);
            for (name, contents) in segments.iter().zip(contents) {
                let Segment { excerpts, whole_at, .. } = encoding::decode_sharing(&contents?)?;
                for excerpt in excerpts.iter().filter(|it| it.entry > entry) {
                    replay.take(&excerpt.items, |(key, version)| {
                        // A change of the schema is in a site's log from when that hears of it.
                        if is_late && !Fragment::of(&key).is_schema() {
                            first = first.min(version.position);
                        }
                    })?;
                }
                (entry, is_late) = (entry.max(name.last), is_late || whole_at > Some(time));
            }
        }
        Ok(Some(first).filter(|&it| it <= choice.position))
    }
}

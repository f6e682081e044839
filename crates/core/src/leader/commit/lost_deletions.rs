//! Lets a group's inserts pass the fence behind which a lost member may have deleted other rows.
//!
//! All that an insert needs of that deletion is to [start above its `_version`](crate::run::Numbering). The fence names the rows, so
//! the site logs that its new rows start above whatever those can have had. Where nothing is known to have been deleted, a new row
//! must start at 1 unless this deletion has committed, which only the lost member knows.

use tidemark_base::{Fragment, Lane, Position, SiteId};
use tidemark_wire::event::Event;
use tidemark_wire::promises::Fence;

use super::environment::{Environment, rows_at};
use crate::run::{HEADROOM, is_deletions_key};

pub(super) fn allow_for_lost_deletions(env: &mut Environment) {
    let frontier = &env.pending.frontier;
    if env.is_disk_full {
        return;
    }
    let lost = frontier.inboxes.fencing().filter(|&writer| env.contacts.is_silent(env.now, writer));
    let mut fences = lost.flat_map(|writer| frontier.promises(writer).fences.iter().map(move |it| (writer, it)));
    let event = fences.find_map(|(writer, fence)| allowance(env, writer, fence));
    drop(fences);
    event.into_iter().for_each(|event| env.pending.record(event));
}

fn allowance(env: &Environment, writer: SiteId, fence: &Fence) -> Option<Event> {
    let frontier = &env.pending.frontier;
    let keys = fence.spans.iter().map(|span| &span.start).filter(|key| is_deletions_key(key));
    keys.filter(|key| frontier.first_version_number(Fragment::of(key)) > 1).find_map(|key| {
        let fragment = Fragment::of(key);
        let rows = rows_at(env.now, env.view, env.pending, Position::end_of(frontier.clock(Lane::Early)));
        let mut spans = fence.spans.iter().filter(|span| span.fragment() == fragment);
        let highest = spans.try_fold(0, |highest, span| Some(rows.highest_number(span)?.max(highest)))?;
        // The rows may have been made or changed, too, by writes that have yet to come.
        let number = highest.max(frontier.first_version_number(fragment)) + 4 * HEADROOM;
        Some(Event::AllowForDeletion { writer, fence: fence.id, key: key.clone(), number })
    })
}

//! Takes deleted rows from a holder that has lost records which it had confirmed.
//!
//! The writer keeps a deletion only until every holder has confirmed it. So it lists the rows that it does have, in each fragment that
//! has ever had a deletion, and the holder deletes the others.

use std::ops::ControlFlow;

use bytes::Bytes;
use tidemark_base::{Direction, Fragment, Operation, Position, Span};
use tidemark_wire::stream::{Item, Roll, Update, Write};

use super::StepSize;
use crate::{DiskError, Store, View};

/// The writer's side. It comes after the scan, so that no deletion can be forgotten between the two.
pub(super) struct RollCall {
    /// The first key that has yet to be listed.
    pub next: Bytes,
}

impl RollCall {
    /// The keys of one fragment that are to be listed next, if there are any.
    pub fn rest(&self, view: &View, is_held: impl Fn(Fragment) -> bool) -> Option<Span> {
        let is_due = |&it: &Fragment| is_held(it) && !it.is_schema() && !view.frontier.is_dropped(it.table);
        let is_own = |&it: &Fragment| view.context.holding(it).is_some_and(|held| held.is_writable());
        let spans = view.frontier.deletions().map(|it| it.0).filter(is_due).filter(is_own).map(Fragment::span);
        let span = spans.filter(|span| span.end > self.next).min_by(|one, other| one.start.cmp(&other.start))?;
        Some(Span { start: span.start.max(self.next.clone()), end: span.end })
    }

    /// Lists the first rows of `span`, unless the store has yet to get some of them.
    pub fn step(&mut self, view: &View, mut span: Span, size: StepSize) -> Result<Option<Roll>, DiskError> {
        let (context, fragment) = (&view.context, span.fragment());
        let holding = context.holding(fragment).expect("a site holds what it writes");
        // Every deletion that may have been forgotten is before this.
        let complete = view.frontier.complete_through(context.placement(), holding, fragment);
        let at = view.retention.readable_at_or_before(complete.min(view.retention.horizon)).unwrap_or(Position::MIN);
        if view.large_updates.iter().any(|update| update.position <= at) {
            return Ok(None);
        }
        let (mut keys, mut bytes, mut count) = (Vec::new(), 0, 0);
        view.store.scan(&span.clone(), at, Direction::Forward, &mut |key, version| {
            if count >= size.versions || bytes >= size.bytes {
                span.end = Bytes::copy_from_slice(key);
                return ControlFlow::Break(());
            }
            (count, bytes) = (count + 1, bytes + key.len() + version.value.as_ref().map_or(0, Bytes::len));
            keys.extend(version.value.map(|_| key.to_vec().into()));
            ControlFlow::Continue(())
        })?;
        self.next = span.end.clone();
        Ok(Some(Roll { span, at, keys }))
    }
}

/// The holder's side: the deletions of its rows that `roll` lacks. After `rows_max` rows it stops, and also returns the next key.
pub(in crate::leader) fn strike_off(
    roll: &Roll,
    store: &dyn Store,
    rows_max: usize,
) -> Result<(Option<Item>, Option<Bytes>), DiskError> {
    let (mut writes, mut count, mut next) = (Vec::new(), 0, None);
    store.scan(&roll.span, roll.at, Direction::Forward, &mut |key, version| {
        if count == rows_max {
            next = Some(Bytes::copy_from_slice(key));
            return ControlFlow::Break(());
        }
        count += 1;
        if version.value.is_some() && roll.keys.binary_search_by(|listed| listed[..].cmp(key)).is_err() {
            let (key, number) = (Bytes::copy_from_slice(key), version.number + 1);
            writes.push(Write { key, operation: Operation::Delete, number, value: Bytes::new() });
        }
        ControlFlow::Continue(())
    })?;
    Ok(((!writes.is_empty()).then(|| Item::Update(Update::whole(roll.at, writes))), next))
}

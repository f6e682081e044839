//! Sends this site's rows to the sites that have new copies of them.
//!
//! By the `Fill` stage, every update that this site commits reaches the new copies in its stream. A fill brings the rest: it
//! scans the store, as a [reseed](crate::leader::reseed) does, and the holder merges versions by position. Unlike a reseed it
//! runs beside the stream, so the holder's other copies stay fresh. It sends the versions of every site, since a group's rows
//! may have been written last by a former member.
//!
//! The scan runs on the node's own thread, a fraction of a millisecond at a time, and only while no transaction is waiting to
//! run. A new leader starts it again.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_base::{Fragment, Moment, Position, SiteId, Stage};
use tidemark_wire::change::{ChangeId, FillChunk, FillEnd, PlacementReport};
use tidemark_wire::message::Body;
use tidemark_wire::stream::ReseedProgress;

use crate::leader::contacts::Contacts;
use crate::leader::host::Host;
use crate::leader::reseed::{Scan, StepSize, Window, carry_version};
use crate::replica::Replica;
use crate::{DiskError, Output, Term, Tuning};

/// For the pace, a row of more than this many bytes counts as several.
const BYTES_PER_ROW: usize = 256;

/// The fills of one step.
#[derive(Default)]
pub(in crate::leader) struct Fills {
    /// By holder, for those that have asked for one.
    passes: BTreeMap<SiteId, Pass>,
    /// The pace allows no scanning before this.
    rest_until: Moment,
}

struct Pass {
    is_wanted: bool,
    /// That of the next chunk.
    progress: ReseedProgress,
    /// The scan waits until these large updates are in the store.
    uninstalled: Vec<Position>,
    scan: Scan,
    scanned_at: Moment,
    window: Window<FillChunk>,
}

impl Fills {
    pub fn hear(&mut self, term: Term, holder: SiteId, report: &PlacementReport, replica: &Replica) {
        let Replica { context, state, view, .. } = replica;
        let is_due =
            context.stage() == Stage::Fill && report.step == context.step() && report.step == view.context.step();
        let is_wanted = report.wants_fill && is_due;
        if is_wanted && context.placement().filled_by(context.site).any(|site| site == holder) {
            self.passes.entry(holder).or_insert_with(|| Pass {
                is_wanted,
                progress: ReseedProgress { term, base: state.placing.adopted_at, chunk: 0 },
                uninstalled: view.large_updates.iter().map(|update| update.position).collect(),
                scan: Scan::new(None, Position::MIN),
                scanned_at: Moment(0),
                window: Window::default(),
            });
        }
        if let Some(pass) = self.passes.get_mut(&holder) {
            pass.is_wanted = is_wanted;
            report.filled.into_iter().for_each(|progress| pass.window.confirm(progress));
        }
    }

    /// Does a little of the work, and returns when more could be done. `is_busy` if transactions are waiting to run.
    pub fn poll(&mut self, host: &mut Host, contacts: &Contacts, is_busy: bool) -> Result<Moment, DiskError> {
        let (now, replica) = (host.now, host.replica);
        let Some(step) = replica.context.step().filter(|_| !self.passes.is_empty()) else { return Ok(Moment::MAX) };
        let tuning = &replica.context.tuning;
        let is_served = |holder, pass: &Pass| pass.is_wanted && !contacts.is_silent(now, holder);
        let ready = self.passes.iter_mut().filter(|(holder, pass)| is_served(**holder, pass) && pass.may_scan(replica));
        let next = ready.min_by_key(|(_, pass)| pass.scanned_at);
        let has_more = next.is_some();
        if let Some((&holder, pass)) = next.filter(|_| now >= self.rest_until) {
            self.rest_until = now + tuning.entry_interval;
            if !is_busy && !host.is_congested {
                pass.scan(step.change, holder, replica)?;
                pass.scanned_at = now;
                let rows = pass.scan.read.versions.max(pass.scan.read.bytes / BYTES_PER_ROW) as u32;
                self.rest_until = now + Duration::from_secs(1) * rows / tuning.fill_rows_per_second.max(1);
            }
        }
        for (&holder, pass) in self.passes.iter_mut().filter(|(holder, pass)| is_served(**holder, pass)) {
            let Some(leader) = contacts.leader(holder) else { continue };
            let chunks = pass.window.take_due(now, tuning);
            host.outputs.extend(chunks.into_iter().map(|chunk| Output::send(leader, Body::Fill(chunk))));
        }
        Ok(if has_more { self.rest_until } else { Moment::MAX })
    }
}

impl Pass {
    /// The window is small, since the stream shares the link.
    fn may_scan(&self, Replica { context, view, .. }: &Replica) -> bool {
        !self.scan.is_finished()
            && self.window.bytes() < context.tuning.in_flight_bytes_max / 8
            && !view.large_updates.iter().any(|update| self.uninstalled.contains(&update.position))
    }

    fn scan(&mut self, change: ChangeId, holder: SiteId, replica: &Replica) -> Result<(), DiskError> {
        let Replica { context, state, view, .. } = replica;
        let (placement, tuning, horizon) = (context.placement(), &context.tuning, state.history.retention.horizon);
        let is_due = |fragment: Fragment| {
            placement.fills(context.site, holder, fragment)
                && !fragment.is_catalog()
                && !state.frontier.is_dropped_by(fragment.table, horizon)
        };
        let found = self.scan.step(placement, &*view.store, horizon, step_size(tuning), &is_due)?;
        #[cfg(debug_assertions)]
        let found = found.into_iter().filter(|&(position, _)| {
            !crate::Mistake::FillOnlyOwnRows.is_planted() || placement.is_committer(context.site, position)
        });
        let (mut items, mut bytes) = (Vec::new(), 0);
        let mut close = |items, bytes, end| {
            let (progress, schema) = (self.progress, state.frontier.changes.adopted);
            self.window.push(progress, FillChunk { change, progress, items, end, schema }, bytes);
            self.progress.chunk += 1;
        };
        for item in found.into_iter().flat_map(|(position, write)| carry_version(position, write, tuning.piece_bytes)) {
            bytes += item.bytes();
            items.push(item);
            if bytes >= tuning.packet_bytes {
                close(std::mem::take(&mut items), std::mem::take(&mut bytes), None);
            }
        }
        let end = self.scan.is_finished().then(|| {
            let is_by_former = |fragment: Fragment, site| {
                !placement.writers(fragment.owner).contains(&site) || placement.is_sealed(fragment)
            };
            let feeds =
                state.feed.ends().filter(|&((fragment, site, _), _)| is_due(fragment) && is_by_former(fragment, site));
            let deleted = state.frontier.deletions().filter(|&(fragment, _)| is_due(fragment));
            FillEnd { feeds: feeds.collect(), deleted: deleted.collect(), exact_from: horizon.tick.next() }
        });
        if !items.is_empty() || end.is_some() {
            close(items, bytes, end);
        }
        Ok(())
    }
}

fn step_size(tuning: &Tuning) -> StepSize {
    StepSize { versions: tuning.step_versions_max.div_ceil(4), bytes: tuning.packet_bytes.div_ceil(4) }
}

//! The third rule, which keeps a transaction that can write from using a row whose replacement was answered before it came.
//!
//! The other two give a run every write below its position. So it is enough that the position be above each such replacement.
//!
//! **Read.** A run may commit a read of another site's rows only above a *bound*: a tick after which that writer had answered no
//! write that the read could notice, and that the holder may lack, when the transaction came. The read is
//!
//! - **covered**, if the writer has promised that such writes wait for the holder. The bound is where that promise starts.
//! - Or else the writer is **asked**. The bound is how far it says it has answered, in reply to a ping that left after the transaction came.
//! - With no bound, the transaction waits, and is refused when its time is up.
//!
//! **Write.** A write that the writer's logged [`Cover`] covers is answered only once each holder can see it, or no promise
//! to that holder is left that starts below it.
//!
//! The promise is an [`Assurance`], a lease that names no more than the log does. So the next leader keeps it too. The first two
//! rules make promises of their own, which last when the writer is lost. A copy on a backedge changes only behind a fence that its
//! holder has granted. And witnesses' vouches list every row that may have changed, and are leases like an assurance.
//!
//! No wall clock appears, and no tick is compared with a time. A lease needs only clocks that run at about the same rate.
//!
//! # Example: a closing
//!
//! B holds A's `sailings`, which are unawaited but for the summary `free > 0`. A's clock is a second ahead of B's.
//!
//! ```text
//! at A                                            at B
//! assures B, with floor 900
//! tick 2000: free from 2 to 1, answered at once   tick 1000: asks whether free > 0. Covered, and above 900: commits
//!                                                 reads free itself. Not covered: asks A
//! says that it has answered through 2000          commits at 2001, once its clock is there
//! tick 2100: free to 0. The answer waits          is cut off. Its bookings go on, since nobody has been told
//! its last assurance to B ends: answers           that has ended here too, and A does not reply: refuses
//! ```
//!
//! `crates/model/src/fresh.rs` checks the rule in every order of events.

use tidemark_base::{Fragment, SiteId, Summary, TableId, Tick};
use tidemark_wire::cover::{Assurance, Cover};
use tidemark_wire::promises::Promises;

use super::Read;

/// What a holder knows of one writer, for one read of a transaction.
#[derive(Clone, Copy)]
pub(crate) struct Knowledge<'a> {
    /// One that had not ended when the transaction came.
    pub assurance: Option<&'a Assurance>,
    /// Whether vouches that had not ended by then put the read in no doubt.
    pub is_vouched_for: bool,
    /// How far the writer has said that it had answered by then.
    pub said: Option<Tick>,
    /// Where the holder's clock stood then.
    pub clock: Tick,
    pub promises: &'a Promises,
    /// False if the writer is on a backedge.
    pub is_lazy: bool,
    /// The tick of the writer's newest update that has come.
    pub newest: Tick,
}

/// **The rule of freshness**, for one writer of the rows: the lowest bound, or `None` if the writer must be asked.
pub(crate) fn fresh_rule(it: Knowledge, read: Read) -> Option<Tick> {
    let fragment = read.keys.fragment();
    let is_eager = !it.is_lazy && !it.promises.late.contains_key(&fragment);
    let assured = it.assurance.and_then(|assurance| covered_after(assurance, fragment.table, read.summary));
    let following = it.assurance.filter(|assurance| is_eager && assurance.follows == Some(true));
    let followed = following.map(|assurance| assurance.floor.max(it.clock));
    let is_fenced = || it.promises.fences.iter().flat_map(|it| it.spans.iter()).any(|span| read.keys.overlaps(span));
    // Every write that the read could notice has come. One that is only prepared may be answered before its rows do.
    let has_all = it.is_vouched_for || is_eager && !is_fenced();
    let prepared = it.promises.prepared.as_ref().filter(|rows| rows.overlaps(read.keys)).map(|it| it.position.tick);
    let received = has_all.then(|| it.newest.max(prepared.unwrap_or_default()));
    [assured, followed, received, it.said].into_iter().flatten().min()
}

/// The tick after which `assurance` covers every write to `table` that changes what was `read` of it.
pub(crate) fn covered_after(assurance: &Assurance, table: TableId, read: Option<&Summary>) -> Option<Tick> {
    let is_awaited = !assurance.unawaited.contains(&table.layout);
    #[cfg(debug_assertions)]
    let is_awaited = is_awaited || crate::Mistake::TrustUncoveredRows.is_planted();
    if is_awaited {
        return Some(assurance.floor);
    }
    let read = read?;
    let covering = assurance.summaries.iter().flatten().filter(|(of, summary, _)| *of == table && summary.covers(read));
    covering.map(|&(.., floor)| floor.max(assurance.floor)).min()
}

/// A write, as its site knows it.
#[derive(Clone, Copy)]
pub(crate) struct Write {
    pub fragment: Fragment,
    pub tick: Tick,
    /// Whether holders may read the fragment by what the site's witnesses say.
    pub is_carried: bool,
}

/// The writer's side: whether a write must wait for `holder` whatever it changes. That site's clock has passed `mark`.
pub(crate) fn awaits_holder(cover: &Cover, own: &Promises, write: Write, holder: SiteId, mark: Tick) -> bool {
    let is_ahead = cover.followed.contains(&holder) && write.tick > mark.next();
    let is_vouched_for = write.is_carried && own.panel.is_some();
    !cover.unawaited.contains(&write.fragment.table.layout)
        || (is_ahead || is_vouched_for) && !own.late.contains_key(&write.fragment)
}

/// Whether [`awaits_holder`] can hold of a write to `fragment`, for any holder at all.
pub(crate) fn may_await_holders(cover: &Cover, own: &Promises, fragment: Fragment) -> bool {
    !cover.unawaited.contains(&fragment.table.layout) || !own.late.contains_key(&fragment)
}

/// Any other write to `fragment` must wait for all holders if it changes one of these. Witnesses vouch for the late lane's.
pub(crate) fn awaited_summaries<'a>(
    cover: &'a Cover,
    own: &'a Promises,
    fragment: Fragment,
) -> impl Iterator<Item = &'a Summary> {
    let of_lane = own.late.get(&fragment).and_then(|terms| terms.summary.as_ref()).filter(|_| own.panel.is_some());
    let lacking = of_lane.filter(|of_lane| !cover.summaries_of(fragment.table).any(|it| it.covers(of_lane)));
    cover.summaries_of(fragment.table).chain(lacking)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tidemark_base::{Detail, Keys, LayoutId, OwnerId, Position, Rank, Span};
    use tidemark_wire::promises::{Fence, FenceId, FenceKind, LateFragment, Panel};

    use super::*;

    const HOLDER: SiteId = SiteId(1);
    const SAILINGS: Fragment = Fragment { table: TableId { layout: LayoutId(4), serial: 1 }, owner: OwnerId(0) };
    const PLANS: Fragment = Fragment { table: TableId { layout: LayoutId(5), serial: 2 }, owner: OwnerId(0) };

    fn room_of(most: i64) -> Summary {
        Summary::from_iter([(0, Detail::Clamped { low: 0, high: most })])
    }

    fn assurance(follows: bool) -> Assurance {
        let summaries = Some(vec![(SAILINGS.table, room_of(2), Tick(950))]);
        Assurance { floor: Tick(900), unawaited: vec![SAILINGS.table.layout], summaries, follows: Some(follows) }
    }

    fn nothing(promises: &Promises) -> Knowledge<'_> {
        let (clock, newest) = (Tick(1000), Tick(1500));
        Knowledge { assurance: None, is_vouched_for: false, said: None, clock, promises, is_lazy: true, newest }
    }

    fn bound(it: Knowledge, fragment: Fragment, summary: Option<Summary>) -> Option<u64> {
        fresh_rule(it, Read { keys: Keys::One(&fragment.key(b"a")), summary: summary.as_ref() }).map(|it| it.0)
    }

    fn fenced(key: &[u8]) -> Promises {
        let (start, spans) = (Position::start_of(Tick(1800), Rank(0)), [Span::prefix(&SAILINGS.key(key))].into());
        let fence = Fence { id: FenceId::PREPARED, start, spans, kind: FenceKind::Standing };
        Promises { fences: Arc::new(vec![fence]), ..Promises::default() }
    }

    fn in_late_lane() -> Promises {
        let terms = LateFragment {
            id: FenceId::PREPARED,
            from: Tick(0),
            missing: Default::default(),
            summary: Some(room_of(1)),
        };
        Promises { late: Arc::new([(SAILINGS, terms)].into()), ..Promises::default() }
    }

    #[test]
    fn an_assurance_covers_whole_rows_of_an_awaited_table_and_only_the_summaries_of_another() {
        let (promises, assurance) = (Promises::default(), assurance(false));
        let it = Knowledge { assurance: Some(&assurance), ..nothing(&promises) };
        assert_eq!([bound(it, PLANS, None), bound(it, SAILINGS, Some(room_of(1)))], [Some(900), Some(950)]);
        assert_eq!([bound(it, SAILINGS, Some(room_of(3))), bound(it, SAILINGS, None)], [None; 2]);
    }

    #[test]
    fn any_read_may_go_by_what_the_writer_has_said_and_takes_the_lower_bound() {
        let (promises, assurance) = (Promises::default(), assurance(false));
        assert_eq!(bound(nothing(&promises), PLANS, None), None);
        let said = |tick| Knowledge { assurance: Some(&assurance), said: Some(Tick(tick)), ..nothing(&promises) };
        assert_eq!([bound(said(2000), SAILINGS, None), bound(said(2000), PLANS, None)], [Some(2000), Some(900)]);
        assert_eq!(bound(said(800), PLANS, None), Some(800));
    }

    #[test]
    fn an_eager_copy_needs_no_word_from_its_writer_unless_the_row_is_fenced_or_in_the_late_lane() {
        let eager = |promises| bound(Knowledge { is_lazy: false, ..nothing(promises) }, SAILINGS, None);
        let [other_row, same_row, late] = [fenced(b"b"), fenced(b"a"), in_late_lane()];
        assert_eq!([eager(&other_row), eager(&same_row), eager(&late)], [Some(1500), None, None]);
    }

    #[test]
    fn a_holder_that_is_followed_need_only_move_its_clock_to_read_below_a_fence() {
        let promises = fenced(b"a");
        for (follows, is_lazy, expected) in [(true, false, Some(1000)), (false, false, None), (true, true, None)] {
            let assurance = assurance(follows);
            let it = Knowledge { assurance: Some(&assurance), is_lazy, ..nothing(&promises) };
            assert_eq!(bound(it, SAILINGS, None), expected);
        }
    }

    #[test]
    fn a_row_that_is_vouched_for_is_read_above_all_that_has_come() {
        assert_eq!(bound(Knowledge { is_vouched_for: true, ..nothing(&fenced(b"a")) }, SAILINGS, None), Some(1500));
    }

    #[test]
    fn a_write_to_an_unawaited_table_waits_if_it_is_ahead_of_a_followed_holder_or_witnesses_may_vouch_for_it() {
        let cover = Cover { unawaited: [SAILINGS.table.layout].into(), followed: [HOLDER].into(), ..Cover::default() };
        let waits = |own: &Promises, fragment, tick| {
            awaits_holder(&cover, own, Write { fragment, tick: Tick(tick), is_carried: true }, HOLDER, Tick(99))
        };
        let (early, late) = (Promises::default(), in_late_lane());
        assert!(waits(&early, PLANS, 100) && !waits(&early, SAILINGS, 100));
        assert!(waits(&early, SAILINGS, 101) && !waits(&late, SAILINGS, 101));
        let panel = Panel { id: FenceId::PREPARED, placement: 0, witnesses: Default::default(), intents: Vec::new() };
        let [early, late] = [early, late].map(|it| Promises { panel: Some(Arc::new(panel.clone())), ..it });
        assert!(waits(&early, SAILINGS, 100) && !waits(&late, SAILINGS, 100));
        assert_eq!(Vec::from_iter(awaited_summaries(&cover, &late, SAILINGS)), [&room_of(1)]);
    }
}

//! What a frontier keeps of prepared rows and of gaps, as its copies change.

use tidemark_base::{LayoutId, PlacementSpec};
use tidemark_consensus::Term;
use tidemark_wire::promises::{Fence, FenceKind, PreparedRows};
use tidemark_wire::stream::{ReseedEnd, ReseedProgress, StreamNumber};

use super::*;

/// The writer may have prepared them under an earlier change that added the same copy, and undone that change by itself.
#[test]
fn prepared_rows_of_a_new_copy_are_cleared_with_it() {
    let with = |tables: &[&str]| PlacementSpec {
        sites: ["A", "B"].map(|site| (site.into(), 1)).into(),
        copies: tables.iter().map(|&it| (it.into(), [("B".into(), ["A".into()].into())].into())).collect(),
        ..PlacementSpec::default()
    };
    let old = Placement::new(with(&["berths"]));
    let next = Placement::between(&old, &old.followed_by(with(&["berths", "slots"])), Stage::Clear);
    let [site, writer] = Vec::from_iter(old.sites())[..] else { unreachable!() };
    let change = tidemark_wire::change::ChangeId { number: 1, coordinator: writer };
    let step = tidemark_wire::change::Step { change, serial: 1, stage: Stage::Clear, after: Tick(0) };
    for (table, is_kept) in [("berths", true), ("slots", false)] {
        let table = TableId { layout: next.layout(table), serial: 1 };
        let spans = [Fragment { table, owner: old.owner_of(writer) }.span()].into();
        let mut frontier = Frontier::new(site, old.rank(site));
        frontier.inboxes.get_mut(writer).promises.prepared = Some(PreparedRows { position: Position::MIN, spans });
        frontier.adopt(
            &next,
            &Adoption {
                step,
                change: None,
                unfilled: None,
                lost_writers: None,
                tables: Vec::new(),
                keeps_old_copies: true,
            },
        );
        assert_eq!(frontier.inbox(writer).promises.prepared.is_some(), is_kept);
    }
}

#[test]
fn prepared_rows_are_remembered_only_if_their_outcome_will_come() {
    let sites = ["A", "B"].map(|site| (site.into(), 1)).into();
    let copies = [("berths".into(), [("B".into(), ["A".into()].into())].into())].into();
    let placement = Placement::new(PlacementSpec { sites, copies, ..PlacementSpec::default() });
    let [site, writer] = Vec::from_iter(placement.sites())[..] else { unreachable!() };
    let rank = placement.rank(writer);
    for (layout, is_kept) in [(placement.layout("berths"), true), (LayoutId::PRIVATE, false)] {
        let fragment = Fragment { table: TableId { layout, serial: 1 }, owner: placement.owner_of(writer) };
        let rows = PreparedRows { position: Position::start_of(Tick(5), rank), spans: [fragment.span()].into() };
        let event = Event::Receive {
            writer,
            stream_id: StreamId::new(Tick(1), 1),
            items: vec![Item::Notice { to: [site].into_iter().collect(), notice: Notice::Prepare(rows), rank }],
            through: StreamNumber(1),
            marks: Marks::default(),
            tenure: None,
            stamp: None,
            sent: None,
            idle: None,
        };
        let mut frontier = Frontier::new(site, placement.rank(site));
        frontier.apply(&placement, &event, &mut Vec::new());
        assert_eq!(frontier.inbox(writer).promises.prepared.is_some(), is_kept);
    }
}

#[test]
fn a_reseeds_gap_starts_where_reads_were_stopped_and_not_at_a_fence_on_rows_that_nobody_reads() {
    let sites = ["A", "B"].map(|site| (site.into(), 1)).into();
    let copies = [("berths".into(), [("B".into(), ["A".into()].into())].into())].into();
    let placement = Placement::new(PlacementSpec { sites, copies, ..PlacementSpec::default() });
    let [site, writer] = Vec::from_iter(placement.sites())[..] else { unreachable!() };
    let at = |tick| Position::start_of(Tick(tick), placement.rank(site));
    let fence = |layout, tick| {
        let fragment = Fragment { table: TableId { layout, serial: 1 }, owner: placement.owner_of(writer) };
        let id = FenceId { term: Term(1), serial: tick };
        Fence { id, start: at(tick), spans: [fragment.span()].into(), kind: FenceKind::Late }
    };
    let (unread, read) = (fence(LayoutId::PRIVATE, 10), fence(placement.layout("berths"), 50));
    for (fences, from) in [(vec![unread.clone(), read], 50), (vec![unread], 100)] {
        let mut frontier = Frontier::new(site, placement.rank(site));
        frontier.advance(Tick(100), placement.rank(site));
        frontier.inboxes.get_mut(writer).promises.fences = Arc::new(fences);
        frontier.reseed(&placement, writer, &whole_reseed(at), (false, false), &mut Vec::new());
        assert_eq!(frontier.inbox(writer).gap, Some((at(from), at(150))));
    }
}

#[test]
fn a_reseeds_gap_does_not_start_at_a_prepared_request_id() {
    let (sites, standbys) = (["A", "B"].map(|site| (site.into(), 1)).into(), [("B".into(), "A".into())].into());
    let placement = Placement::new(PlacementSpec { sites, standbys, ..PlacementSpec::default() });
    let [site, writer] = Vec::from_iter(placement.sites())[..] else { unreachable!() };
    let (at, owner) = (|tick| Position::start_of(Tick(tick), placement.rank(site)), placement.owner_of(writer));
    let rows = Fragment { table: TableId { layout: LayoutId::PRIVATE, serial: 1 }, owner };
    for (prepared, from) in [(Fragment::requests(owner), Position::end_of(Tick(50))), (rows, at(5).previous())] {
        let mut frontier = Frontier::new(site, placement.rank(site));
        frontier.advance(Tick(100), placement.rank(site));
        Arc::make_mut(&mut frontier.changes).course.format = tidemark_base::Format::THIRTEEN;
        let promises = &mut frontier.inboxes.get_mut(writer).promises;
        promises.marks = Marks::all(Tick(50));
        promises.prepared = Some(PreparedRows { position: at(5), spans: [prepared.span()].into() });
        frontier.reseed(&placement, writer, &whole_reseed(at), (true, false), &mut Vec::new());
        assert_eq!(frontier.inbox(writer).gap, Some((from, at(150))));
    }
}

fn whole_reseed(at: impl Fn(u64) -> Position) -> ReseedChunk {
    let end = ReseedEnd {
        former_feeds: None,
        deleted: None,
        stamp: None,
        through: StreamNumber(1),
        position: at(200),
        early_position: at(200),
        promises: Promises::default(),
        exact_from: at(150),
        feeds: Vec::new(),
    };
    ReseedChunk {
        roll: None,
        whole_under: None,
        bookmark: None,
        resumes: None,
        sent: None,
        stream_id: StreamId::new(Tick(1), 1),
        progress: ReseedProgress { term: Term(1), base: StreamNumber(1), begun_at: None, chunk: 0 },
        items: Vec::new(),
        end: Some(end),
        fences: None,
        schema: Default::default(),
    }
}

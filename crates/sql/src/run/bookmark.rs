//! Lets a query that only goes through one table go on where an earlier run has stopped, at no cost for the rows before.
//!
//! The scan says when it turns a page, and a [`Bookmark`] is the latest page that has given a row. So a booking pays nothing for each of its rows.

use tidemark_base::{Direction, Fragment, OwnerId, Span};

use super::Machine;
use super::seek::Piece;
use crate::plan::{Data, Expr, Scan, Select, Source};

#[derive(Clone)]
pub struct Bookmark {
    /// What was left of a range when the page began.
    rest: Span,
    direction: Direction,
    /// How many rows the query had given by then.
    pub rows: u64,
}

/// Follows the scan of such a query.
pub struct Place {
    /// The address of the scan, which those of its subqueries do not have.
    scan: usize,
    /// Those whose rows it goes through.
    pub owners: Vec<OwnerId>,
    /// Until it has come to this, it reads no range.
    sought: Option<Bookmark>,
    /// A page that has given no row yet.
    turned: Option<(Span, Direction)>,
    pub latest: Option<Bookmark>,
}

impl Place {
    /// None unless each row of the answer depends only on one row of the scan, and on none of those before.
    pub fn of(data: &Data, sought: Option<Bookmark>) -> Option<Box<Self>> {
        let Data::Select(select) = data else { return None };
        let Select {
            source: Source::Table(scan), grouping: None, expansion: None, late: None, distinct: false, ..
        } = select
        else {
            return None;
        };
        let is_volatile =
            |it: &Expr| it.is_volatile() || it.has_part(&|it| matches!(it, Expr::Subquery(it) if it.volatile));
        let is_plain = select.sort.is_empty()
            && select.limit.is_none()
            && select.offset.is_none()
            && scan.arms.is_empty()
            && scan.turn.is_none()
            && !select.outputs.iter().chain(&select.filter).chain(&scan.guard).any(is_volatile);
        is_plain.then(|| Box::new(Self { scan: address(scan), owners: vec![], sought, turned: None, latest: None }))
    }

    pub fn is_seeking(&self) -> bool {
        self.sought.is_some()
    }

    /// The query gives a row, after so many `rows`.
    pub fn note_row(&mut self, rows: u64) {
        if let Some((rest, direction)) = self.turned.take() {
            self.latest = Some(Bookmark { rest, direction, rows });
        }
    }
}

impl Machine<'_> {
    /// `scan` is about to read these `pieces`.
    #[cold]
    pub(super) fn note_pieces(&mut self, scan: &Scan, pieces: &[Piece]) {
        if let Some(place) = self.place.as_mut().filter(|place| place.scan == address(scan)) {
            place.owners = pieces.iter().map(|piece| Fragment::of(&piece.start).owner).collect();
            place.owners.dedup();
        }
    }

    /// `scan` is about to read a page of `rest`. Returns what it is to read instead, or nothing if an earlier run has given all of that.
    #[cold]
    pub(super) fn turn_page(&mut self, scan: &Scan, mut rest: Span, direction: Direction) -> Option<Span> {
        let Some(place) = self.place.as_mut().filter(|place| place.scan == address(scan)) else { return Some(rest) };
        if place.is_seeking() {
            let is_here =
                |it: &mut Bookmark| it.direction == direction && rest.start <= it.rest.start && it.rest.end <= rest.end;
            rest = place.sought.take_if(is_here)?.rest;
        }
        place.turned = Some((rest.clone(), direction));
        Some(rest)
    }
}

fn address(scan: &Scan) -> usize {
    std::ptr::from_ref(scan).addr()
}

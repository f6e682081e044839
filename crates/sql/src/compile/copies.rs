//! Counts the copies of expressions that planning makes. The limits on a statement's text do not bound those: a large
//! expression may be copied once for each of many terms, and each copy may be wrapped once for each of many columns.

use crate::plan::{Bound, Choice, Expr, Scan};
use crate::syntax::DEPTH_MAX;

/// For one query. They are made before any memory is reserved for them.
const COPIED_NODES_MAX: usize = 500_000;

/// Once it has said no, planning copies nothing more, and the compiler refuses the statement.
#[derive(Default)]
pub struct Copies {
    /// Those that the compiler has yet to count.
    nodes: usize,
    /// The most that any expression of the statement has been made deeper by.
    levels: usize,
}

impl Copies {
    /// Whether this many more nodes may be made.
    pub fn allow_nodes(&mut self, nodes: usize) -> bool {
        self.nodes += nodes;
        self.are_within_limits()
    }

    /// Whether some expressions may be put this much deeper. The passes over them rely on a bounded depth.
    pub fn allow_levels(&mut self, levels: usize) -> bool {
        self.levels += levels;
        self.are_within_limits()
    }

    /// For a scan that has just been planned. With several probes, each has its own copy of the terms that they share.
    pub fn note_probes(&mut self, scan: &Scan) {
        for probe in scan.probes.iter().skip(1) {
            let choices = probe.owner.iter().chain(&probe.columns).map(|(Choice::One(it) | Choice::AnyOf(it))| it);
            let bounds = probe.bounds.iter().map(|(Bound::Compare(_, it) | Bound::Like(it))| it);
            self.nodes += choices.chain(bounds).chain(&probe.guard).map(Expr::nodes).sum::<usize>();
        }
    }

    /// The nodes since the last call. None if there were too many, or they are too deep.
    pub fn take_nodes(&mut self) -> Option<usize> {
        let are_within_limits = self.are_within_limits();
        Some(std::mem::take(&mut self.nodes)).filter(|_| are_within_limits)
    }

    fn are_within_limits(&self) -> bool {
        self.nodes <= COPIED_NODES_MAX && self.levels <= DEPTH_MAX
    }
}

//! Counts the copies of expressions that planning makes. The limits on a statement's text do not bound those: a large
//! expression may be copied once for each of many terms.

use crate::plan::{Expr, Scan};

/// For one query. They are made before any memory is reserved for them.
const COPIED_NODES_MAX: usize = 500_000;

/// Once it has said no, planning copies nothing more, and the compiler refuses the statement.
#[derive(Default)]
pub struct Copies {
    /// Those that the compiler has yet to count.
    nodes: usize,
}

impl Copies {
    /// Whether this many more nodes may be made.
    pub fn allow_nodes(&mut self, nodes: usize) -> bool {
        self.nodes += nodes;
        self.are_within_limits()
    }

    /// For a scan that has just been planned. With several probes, each has its own copy of the terms that they share.
    pub fn note_probes(&mut self, scan: &Scan) {
        for probe in scan.probes.iter().skip(1) {
            self.nodes += probe.exprs().map(Expr::nodes).sum::<usize>();
        }
    }

    /// The nodes since the last call. None if there were too many.
    pub fn take_nodes(&mut self) -> Option<usize> {
        let are_within_limits = self.are_within_limits();
        Some(std::mem::take(&mut self.nodes)).filter(|_| are_within_limits)
    }

    fn are_within_limits(&self) -> bool {
        self.nodes <= COPIED_NODES_MAX
    }
}

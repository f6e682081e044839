//! Brings a block's snapshot up to the moment at which the block began, after it has read a group's rows.
//!
//! Say that site A commits a change to a group's row, and a block then begins at site B. B hears of the change a link later. A block
//! that read the row at once and wrote it back would always fail, although it began after A's transaction had ended. So it
//! waits for that link, and runs again before it is given the answer. If that takes too long, or would change an answer
//! that it already has, it goes on with the old snapshot, unless the statement is a write that has failed or changed nothing.

use tidemark_base::Workload;
use tidemark_executor::{Call, Program, Report};
use tidemark_sql::Rights;

use super::interactive::{Calls, Interactive};
use super::{Demands, Receipt};
use crate::job::{Attempt, Job, Progress};

/// Runs a copy of a block's calls on a snapshot of its own.
pub struct Refresh {
    pub(super) program: Program,
    pub(super) answered: usize,
    pub(super) demands: Demands,
    pub(super) rights: Rights,
}

pub struct Refreshed {
    pub(super) interactive: Interactive,
    pub(super) report: Report,
    pub(super) receipt: Receipt,
}

impl Job for Refresh {
    type Output = Refreshed;

    fn attempt(&mut self, attempt: &Attempt) -> Progress<Refreshed> {
        crate::job::done!(attempt.may_parse(Workload::Write, self.program.calls.iter().map(Call::bytes).sum()));
        let mut interactive = Interactive::new(&self.demands, true);
        let calls = Calls { program: &self.program, answered: self.answered, older_prefix: None };
        let run = attempt.run(self.rights);
        let (report, receipt) =
            crate::job::done!(interactive.run(&calls, &self.demands, run, Workload::Write, attempt));
        Progress::Done(Refreshed { interactive, report, receipt })
    }
}

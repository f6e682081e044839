//! Lets the simulator have every run that is reused made again, to show that it depends on nothing but what was checked.

use std::cell::Cell;

use tidemark_base::Stop;

use super::{Memo, Ran};
use crate::DiskError;

thread_local! {
    static IS_ON: Cell<bool> = const { Cell::new(false) };
}

/// For every node that this thread drives from now on.
pub fn audit_reused_runs() {
    IS_ON.set(true);
}

pub(crate) fn compare(kept: &Ran, run: impl FnOnce(Memo) -> Result<Ran, DiskError>) {
    // A planted mistake is for the checkers of the clients' history to find.
    if !IS_ON.get() || kept.limit.is_some() || crate::Mistake::is_any_planted() {
        return;
    }
    let is_finished = |ran: &Ran| !matches!(ran.result, Err(Stop::OutOfTime | Stop::OutOfMemory));
    let Some(fresh) = run(Memo::default()).ok().filter(is_finished) else { return };
    // Another site's try has arrived since. Only a write to a group must heed that, and the scheduler sees to it.
    if fresh.lookout.uses != kept.lookout.uses {
        return;
    }
    let effects = |ran: &Ran| {
        let writes = ran.writes.fragments().flat_map(|fragment| ran.writes.within(fragment));
        let writes = Vec::from_iter(writes.map(|(key, existed, value)| (key.clone(), existed, value.cloned())));
        (ran.result.clone(), writes, ran.numbering.clone())
    };
    assert_eq!(effects(kept), effects(&fresh), "a run that is reused is the same as a new one");
}

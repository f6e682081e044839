//! Mistakes that a simulator can plant in this crate, to show that its checkers can fail. A release build has none.

use std::cell::Cell;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mistake {
    /// A node counts a log write as durable as soon as it has asked for it.
    AcknowledgeBeforeSync,
    /// A node votes before anyone has vouched for its disk.
    VoteWithEmptyDisk,
    /// A restarted majority goes on from its best log, although a disk shows that later entries were committed.
    ForgetWhatWasCommitted,
    /// The same, and a node counts as emptied only while its log has no entry at all.
    TrustHalfFilledLog,
    /// A member that is declared lost is taken to have had nothing that the others lack.
    TrustLostMember,
    /// A node joins its site with the log of another cluster.
    JoinWithForeignDisk,
    /// A node that was stopped gracefully votes at once, whatever disk it comes back with.
    TrustAnyDiskAfterStop,
    /// A member vouches for a graceful stop to every later incarnation, and not only to the next.
    VouchTwice,
    /// A node that was stopped gracefully waits to be admitted like any other.
    IgnoreGracefulStop,
    /// A node with a damaged store neither stands for election nor starts to rebuild until another leads.
    WaitForSuccessorWhenDamaged,
}

thread_local! {
    static PLANTED: Cell<Option<Mistake>> = const { Cell::new(None) };
}

impl Mistake {
    /// From now on, every member that runs on this thread makes `mistake`, or none.
    pub fn plant(mistake: Option<Self>) {
        PLANTED.set(mistake);
    }

    pub(crate) fn is_planted(self) -> bool {
        PLANTED.get() == Some(self)
    }
}

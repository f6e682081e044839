//! Says what caused a stall.
//!
//! One cause shows in several columns. A paused machine also has long turns and slow syncs, and a node whose thread is busy
//! hears from no peer. So the columns are asked in order, from the causes that explain the most to those that explain least.

use std::time::Duration;

use tidemark_base::Tick;

use super::sample::Sample;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cause {
    Paused,
    NoCpu,
    LongTurn,
    BlockedTurn,
    StoreStall,
    SlowSync,
    SlowFollowers,
    SilentPeer,
    BusyClients,
}

type Column = fn(&Sample) -> Duration;

#[derive(Debug)]
pub struct Stall {
    pub cause: Cause,
    pub began: Tick,
    /// As far as the record shows.
    pub took: Duration,
    /// The node or site that was silent, if that is the cause.
    pub peer: Option<String>,
}

impl Cause {
    pub fn name(self) -> &'static str {
        self.words().0
    }

    pub fn explanation(self) -> &'static str {
        self.words().1
    }

    fn words(self) -> (&'static str, &'static str) {
        match self {
            Self::Paused => ("paused", "the whole process or its machine did not run"),
            Self::NoCpu => ("no_cpu", "the core thread was ready to run, but no core was free"),
            Self::LongTurn => ("long_turn", "the core thread computed for all of one long turn"),
            Self::BlockedTurn => ("blocked_turn", "the core thread waited for a read, or the host took its core"),
            Self::StoreStall => ("store_stall", "a write to the store did not return"),
            Self::SlowSync => ("slow_sync", "a sync of the log was slow"),
            Self::SlowFollowers => ("slow_followers", "no majority of the site had synced an entry"),
            Self::SilentPeer => ("silent_peer", "a node or a site did not answer; its own record may say why"),
            Self::BusyClients => ("busy_clients", "the client threads had more work than they could do"),
        }
    }
}

/// `onset` is the place among `samples` of the first in which something took `stall_min`.
pub fn diagnose(samples: &[Sample], onset: usize, stall_min: Duration) -> Stall {
    let longest = |column: Column| {
        let waits = samples.iter().enumerate().skip(onset).map(|(place, sample)| (column(sample), place));
        waits.max().expect("the onset is among the samples")
    };
    let columns: [(Cause, Column); 7] = [
        (Cause::Paused, |it| it.paused),
        (Cause::LongTurn, |it| it.turn),
        (Cause::StoreStall, |it| it.store_write),
        (Cause::SlowSync, |it| it.log_sync),
        (Cause::SlowFollowers, |it| it.pulse.commit_wait),
        (Cause::SilentPeer, Sample::peer_overdue),
        (Cause::BusyClients, |it| it.client_queue),
    ];
    // A pause may begin while the recorder is asleep anyway, so a cause need not be quite as long as its effects.
    let enough = longest(Sample::longest_wait).0.max(stall_min) / 2;
    let mut waits = columns.into_iter().map(|(cause, column)| (cause, longest(column)));
    let (cause, (took, place)) = waits.find(|(_, (took, _))| *took >= enough).expect("the longest wait is long enough");
    let peer = samples[place].pulse.overdue_peer.as_ref().filter(|_| cause == Cause::SilentPeer);
    Stall {
        cause: if cause == Cause::LongTurn { cause_of_turn(&samples[..=place], took) } else { cause },
        began: samples[place].wall - took,
        took,
        peer: peer.map(|(name, _)| name.clone()),
    }
}

/// Where the time of a turn went that `took` so long, and ended in the last of `samples`.
fn cause_of_turn(samples: &[Sample], took: Duration) -> Cause {
    let [mut covered, mut running, mut waiting] = [Duration::ZERO; 3];
    for sample in samples.iter().rev() {
        (running, waiting) = (running + sample.core.running, waiting + sample.core.waiting);
        covered += sample.length;
        if covered > took {
            break;
        }
    }
    match () {
        () if running + waiting < took / 2 => Cause::BlockedTurn,
        () if waiting > running => Cause::NoCpu,
        () => Cause::LongTurn,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::recorder::INTERVAL;

    /// The cause of a stall that lasts for six samples. `spoil` is told how long it has lasted in each.
    fn cause_when(spoil: impl Fn(&mut Sample, Duration)) -> Cause {
        let mut samples = vec![Sample { length: INTERVAL, ..Sample::default() }; 12];
        (1..=6).for_each(|count| spoil(&mut samples[2 + count as usize], INTERVAL * count));
        diagnose(&samples, 4, 2 * INTERVAL).cause
    }

    #[test]
    fn a_cause_is_told_from_its_effects() {
        let unheard = |it: &mut Sample, age| it.pulse.overdue_peer = Some(("B".into(), age));
        let uncommitted = |it: &mut Sample, age| {
            unheard(it, age);
            it.pulse.commit_wait = age;
        };
        let in_turn = |it: &mut Sample, age| {
            uncommitted(it, age);
            it.turn = age;
        };
        assert_eq!(cause_when(unheard), Cause::SilentPeer);
        assert_eq!(cause_when(uncommitted), Cause::SlowFollowers);
        assert_eq!(cause_when(|it, age| (it.log_sync, it.pulse.commit_wait) = (age, age)), Cause::SlowSync);
        assert_eq!(cause_when(|it, age| (it.store_write, it.log_sync) = (age, age / 4)), Cause::StoreStall);
        assert_eq!(cause_when(in_turn), Cause::BlockedTurn);
        assert_eq!(cause_when(|it, age| (it.turn, it.core.running) = (age, INTERVAL)), Cause::LongTurn);
        assert_eq!(cause_when(|it, age| (it.turn, it.core.waiting) = (age, INTERVAL)), Cause::NoCpu);
        assert_eq!(cause_when(|it, age| (it.turn, it.log_sync, it.paused) = (age, age, age - INTERVAL)), Cause::Paused);
    }
}

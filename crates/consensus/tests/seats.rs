//! Two processes that run as one member never both count, whichever of them the others can reach.
//!
//! The simulator gives each node one machine, so these drive a small group by hand. Every disk starts empty, and is
//! synced at once.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tidemark_base::Moment;
use tidemark_consensus::{
    Config, Consensus, DiskError, EntryId, Incarnation, Log, LogEntry, LogId, LogIndex, LogState, Output,
    StoreCondition,
};

const HEARTBEAT: Duration = Duration::from_millis(50);
const WRITE: &[u8] = b"acknowledged";

struct EmptyLog;

impl Log for EmptyLog {
    fn state(&self) -> Result<LogState, DiskError> {
        Ok(LogState::default())
    }

    fn entries(&self, _: LogIndex, _: LogIndex, _: usize) -> Result<Vec<LogEntry>, DiskError> {
        unreachable!("every entry stays in memory")
    }
}

struct Process {
    member: u8,
    consensus: Consensus,
    applied: Vec<LogEntry>,
    ended: Option<DiskError>,
}

struct Group {
    size: u8,
    now: Moment,
    processes: Vec<Process>,
}

impl Group {
    /// Process `n` is member `n`.
    fn new(size: u8) -> Self {
        let mut group = Self { size, now: Moment(1), processes: Vec::new() };
        let all: Vec<_> = (0..size).map(|member| group.start(member)).collect();
        group.run(&all);
        assert!(group.processes.iter().all(|it| it.consensus.is_voter()));
        group
    }

    fn start(&mut self, member: u8) -> usize {
        let config = Config {
            member,
            names: (0..self.size).map(|member| member.to_string()).collect(),
            lost_members: Vec::new(),
            accepted_loss: None,
            heartbeat: HEARTBEAT,
            election: 6 * HEARTBEAT,
            silence: 10 * HEARTBEAT,
            message_bytes: 1 << 20,
            recent_bytes: 1 << 30,
            log_bytes_max: 1 << 30,
        };
        let random = ChaCha8Rng::seed_from_u64(self.processes.len() as u64);
        let mut consensus = Consensus::start(config, Arc::new(EmptyLog), EntryId::default(), self.now, random).unwrap();
        consensus.store = StoreCondition { is_usable: true, ..StoreCondition::default() };
        self.processes.push(Process { member, consensus, applied: Vec::new(), ended: None });
        self.processes.len() - 1
    }

    /// Runs these for five seconds. The others are paused, and what is sent to them is lost.
    fn run(&mut self, running: &[usize]) {
        let mut proposed = BTreeSet::new();
        for _ in 0..1000 {
            self.now = self.now + HEARTBEAT / 10;
            for &index in running {
                let from = self.processes[index].member;
                for output in self.processes[index].poll(self.now) {
                    let Output::Send { to, envelope } = output else { continue };
                    let Some(&receiver) = running.iter().find(|&&it| self.processes[it].member == to) else { continue };
                    let consensus = &mut self.processes[receiver].consensus;
                    if let Some(incarnation) = consensus.handle_message(self.now, from, envelope, false)
                        && consensus.can_propose()
                        && proposed.insert((consensus.term(), incarnation))
                    {
                        consensus.propose([&[from][..], &incarnation.0.to_le_bytes()].concat().into());
                    }
                }
            }
        }
    }

    fn leader_among(&self, some: &[usize]) -> Option<usize> {
        some.iter().copied().find(|&it| self.processes[it].ended.is_none() && self.processes[it].consensus.is_leader())
    }

    /// Has these commit [`WRITE`] by themselves.
    fn write(&mut self, some: &[usize]) {
        self.run(some);
        let leader = self.leader_among(some).expect("they are a majority");
        self.processes[leader].consensus.propose(WRITE.into());
        self.run(some);
        assert!(self.processes[leader].applied.iter().any(|entry| entry.data == WRITE));
    }
}

impl Process {
    fn poll(&mut self, now: Moment) -> Vec<Output> {
        let mut outputs = Vec::new();
        self.ended = self.ended.take().or_else(|| self.consensus.tick(now).err());
        if self.ended.is_some() {
            return outputs;
        }
        self.consensus.drain(&mut outputs);
        for entry in self.consensus.committed_after(LogIndex(self.applied.len() as u64)) {
            self.consensus.identify(LogId(1)).unwrap();
            if let Ok([member, incarnation @ ..]) = <[u8; 9]>::try_from(&entry.data[..])
                && self.consensus.is_leader()
            {
                self.consensus.admit(member, Incarnation(u64::from_le_bytes(incarnation)), entry.id);
            }
            self.applied.push(entry);
        }
        self.consensus.log_synced(u64::MAX);
        outputs
    }
}

#[test]
fn a_process_whose_place_was_taken_while_it_was_paused_makes_no_majority() {
    for size in [3, 5] {
        for member in 0..usize::from(size) {
            let mut group = Group::new(size);
            let others: Vec<_> = (0..usize::from(size)).filter(|&other| other != member).collect();
            let twin = group.start(member as u8);
            group.run(&[&others[..], &[twin]].concat());
            assert!(group.processes[twin].consensus.is_voter());

            let (wrote, behind) = others.split_at(others.len() / 2);
            group.write(&[wrote, &[twin]].concat());
            let rivals = [behind, &[member]].concat();
            group.run(&rivals);
            assert_eq!(group.leader_among(&rivals), None, "member {member} of {size}");
            assert_eq!(group.processes[member].ended, Some(DiskError::Superseded { is_rival_running: false }));

            // Started again, it is a newcomer, and gets the write.
            let again = group.start(member as u8);
            group.run(&[&others[..], &[again]].concat());
            assert!(group.processes[again].applied.iter().any(|entry| entry.data == WRITE));
        }
    }
}

#[test]
fn a_process_that_has_not_been_admitted_takes_nobodys_place() {
    let mut group = Group::new(3);
    let leader = group.leader_among(&[0, 1, 2]).unwrap();
    let (member, follower) = ((leader + 1) % 3, (leader + 2) % 3);
    let twin = group.start(member as u8);
    group.run(&[twin, follower]);
    assert!(!group.processes[twin].consensus.is_voter());
    group.write(&[member, follower]);
}

//! Two processes that run as one member never both count, whichever of them the others can reach.
//!
//! The simulator gives each node one machine, so these drive a small group by hand. Every disk is synced at once.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidemark_base::Moment;
use tidemark_consensus::{
    Config, Consensus, DiskError, EntryId, Incarnation, Log, LogEntry, LogId, LogIndex, LogState, LogWrite, Output,
    StoreCondition,
};

#[path = "seats/garbling.rs"]
mod garbling;
#[path = "seats/stepping_down.rs"]
mod stepping_down;
#[path = "seats/stopping.rs"]
mod stopping;

const HEARTBEAT: Duration = Duration::from_millis(50);
const LOG_ID: LogId = LogId(0x0123_4567_89ab_cdef);
const MESSAGE_BYTES: usize = 1 << 10;
const WRITE: &[u8] = b"acknowledged";

/// Nothing is ever trimmed.
#[derive(Clone, Default)]
struct Disk {
    state: LogState,
    entries: Vec<LogEntry>,
}

impl Disk {
    fn write(&mut self, write: &LogWrite) {
        for entry in &write.entries {
            self.entries.truncate(entry.id.index.0 as usize - 1);
            self.entries.push(entry.clone());
            self.state.last = entry.id;
        }
        self.state.hard_state = write.hard_state.unwrap_or(self.state.hard_state);
        self.state.recovery = write.recovery.unwrap_or(self.state.recovery);
    }
}

impl Log for Disk {
    fn state(&self) -> Result<LogState, DiskError> {
        Ok(self.state)
    }

    fn entries(&self, from: LogIndex, to: LogIndex, _: usize) -> Result<Vec<LogEntry>, DiskError> {
        Ok(self.entries[from.0 as usize - 1..to.0 as usize - 1].to_vec())
    }
}

struct Process {
    member: u8,
    consensus: Consensus,
    disk: Disk,
    applied: Vec<LogEntry>,
    ended: Option<DiskError>,
    /// No write is reported as synced.
    is_hung: bool,
    can_withdraw: bool,
}

struct Group {
    size: u8,
    now: Moment,
    recent_bytes: usize,
    processes: Vec<Process>,
    /// Messages are lost from the first process of each pair to the second.
    cuts: Vec<(usize, usize)>,
    passes_only_hellos: bool,
}

impl Group {
    /// Process `n` is member `n`.
    fn new(size: u8) -> Self {
        let mut group = Self::unfounded(size);
        group.run(&Vec::from_iter(0..usize::from(size)));
        assert!(group.processes.iter().all(|it| it.consensus.is_voter()));
        group
    }

    fn unfounded(size: u8) -> Self {
        let (processes, cuts, passes_only_hellos) = Default::default();
        let mut group = Self { size, now: Moment(1), recent_bytes: 1 << 30, processes, cuts, passes_only_hellos };
        for member in 0..size {
            group.start(member);
        }
        group
    }

    fn start(&mut self, member: u8) -> usize {
        self.start_on(member, Disk::default())
    }

    /// Starts another process on a copy of that one's disk.
    fn restart(&mut self, process: usize) -> usize {
        self.start_on(self.processes[process].member, self.processes[process].disk.clone())
    }

    fn start_on(&mut self, member: u8, disk: Disk) -> usize {
        let config = Config {
            member,
            names: (0..self.size).map(|member| member.to_string()).collect(),
            lost_members: Vec::new(),
            accepted_loss: None,
            heartbeat: HEARTBEAT,
            election: 6 * HEARTBEAT,
            silence: 10 * HEARTBEAT,
            thrift: HEARTBEAT / 10,
            message_bytes: MESSAGE_BYTES,
            recent_bytes: self.recent_bytes,
            log_bytes_max: 1 << 30,
        };
        let random = ChaCha8Rng::seed_from_u64(self.processes.len() as u64);
        let mut consensus =
            Consensus::start(config, Arc::new(disk.clone()), EntryId::default(), self.now, random).unwrap();
        consensus.store = StoreCondition { is_usable: true, ..StoreCondition::default() };
        let (applied, ended, is_hung, can_withdraw) = Default::default();
        self.processes.push(Process { member, consensus, disk, applied, ended, is_hung, can_withdraw });
        self.processes.len() - 1
    }

    /// Runs these for five seconds. The others are paused, and what is sent to them is lost.
    fn run(&mut self, running: &[usize]) {
        self.run_for(1000, running);
    }

    /// A step is a tenth of a heartbeat.
    fn run_for(&mut self, steps: u32, running: &[usize]) {
        let mut proposed = BTreeSet::new();
        for _ in 0..steps {
            self.now = self.now + HEARTBEAT / 10;
            for &index in running {
                let from = self.processes[index].member;
                for output in self.processes[index].poll(self.now) {
                    let Output::Send { to, envelope } = output else { continue };
                    let Some(&receiver) = running.iter().find(|&&it| self.processes[it].member == to) else { continue };
                    if self.cuts.contains(&(index, receiver)) || self.passes_only_hellos && !envelope.is_hello() {
                        continue;
                    }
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

    /// Passes on messages that were held back.
    fn deliver(&mut self, from: usize, receiver: usize, outputs: Vec<Output>) {
        let (from, process) = (self.processes[from].member, &mut self.processes[receiver]);
        for output in outputs {
            if let Output::Send { to, envelope } = output
                && to == process.member
            {
                process.consensus.handle_message(self.now, from, envelope, false);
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
        for output in &outputs {
            if let Output::WriteLog(write) = output {
                self.disk.write(write);
            } else if matches!(output, Output::WithdrawStop) && self.can_withdraw {
                self.disk.state.recovery.keeper = None;
                self.consensus.stop_withdrawn();
            }
        }
        for entry in self.consensus.committed_after(LogIndex(self.applied.len() as u64)) {
            self.consensus.identify(LOG_ID).unwrap();
            if let Ok([member, incarnation @ ..]) = <[u8; 9]>::try_from(&entry.data[..])
                && let incarnation = Incarnation(u64::from_le_bytes(incarnation))
                && (self.consensus.is_leader() || incarnation == self.consensus.incarnation())
            {
                self.consensus.admit(member, incarnation, entry.id);
            }
            self.applied.push(entry);
        }
        if !self.is_hung {
            self.consensus.log_synced(u64::MAX);
        }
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
fn a_log_that_is_behind_what_its_node_knew_to_be_committed_is_not_kept_in_memory() {
    let mut group = Group::new(3);
    (0..3).for_each(|_| group.write(&[0, 1, 2]));
    let mut disk = group.processes[0].disk.clone();
    disk.state.recovery.committed.index.0 += 1000;
    group.recent_bytes = 1;
    let again = group.start_on(0, disk);
    assert!(group.processes[again].consensus.is_replaying(LogIndex(0)));
}

/// A holder that died just before this process started counts as within reach for a little longer.
#[test]
fn a_process_stops_for_good_only_if_its_rival_has_run_since_it_started() {
    for (age, is_rival_running) in [(80, false), (1000, true)] {
        let mut group = Group::new(3);
        let member = (group.leader_among(&[0, 1, 2]).unwrap() + 1) % 3;
        let with = |process| [process, (member + 1) % 3, (member + 2) % 3];
        let [first, second] = [age, 80].map(|steps| {
            let process = group.start(member as u8);
            group.run_for(steps, &with(process));
            assert!(group.processes[process].consensus.is_voter());
            process
        });
        group.run_for(20, &with(first));
        assert_eq!(group.processes[first].ended, Some(DiskError::Superseded { is_rival_running }));
        assert_eq!(group.processes[second].ended, None);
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

#[test]
fn a_process_that_joins_by_a_census_counts_only_once_the_others_know_that_it_holds_the_seat() {
    let mut group = Group::new(3);
    let (old, bystander) = (0, 2);
    let (twin, restarted) = (group.start(0), group.start_on(1, group.processes[1].disk.clone()));
    // Each of the two hears the bystander's report, and only later the other's.
    group.run(&[twin, bystander]);
    group.run(&[restarted, bystander]);
    group.run(&[twin, restarted]);
    let have_led = group.leader_among(&[twin, restarted]).is_some();
    group.run(&[old, bystander]);
    assert!(!have_led || group.leader_among(&[old, bystander]).is_none(), "two majorities that share no process");
}

/// The old machine stalls in its stop, is replaced, and later finishes the stop and starts again.
#[test]
fn a_graceful_stop_vouches_for_nothing_once_another_process_has_taken_the_seat() {
    for has_keeper_met_twin in [true, false] {
        let mut group = Group::new(3);
        let keeper = group.leader_among(&[0, 1, 2]).unwrap();
        let (old, other) = ((keeper + 1) % 3, (keeper + 2) % 3);
        group.processes[old].consensus.stop(group.now);
        assert!(group.processes[keeper].consensus.offer_leadership(group.now, &[other as u8]));
        group.run(&[0, 1, 2]);
        let twin = group.start(old as u8);
        group.cuts.extend((!has_keeper_met_twin).then_some((twin, keeper)));
        group.run(&[twin, keeper, other]);
        group.write(&[twin, other]);

        group.run(&[old, keeper]);
        let again = group.start_on(old as u8, group.processes[old].disk.clone());
        group.run(&[again, keeper]);
        assert_eq!(group.leader_among(&[again, keeper]), None, "neither has the write");
        group.run(&[again, keeper, other]);
        assert!(group.processes[again].applied.iter().any(|entry| entry.data == WRITE));
    }
}

/// The machine restarts after a graceful stop, but stalls before it hears from the keeper, and is replaced.
#[test]
fn a_voucher_is_void_once_another_process_has_taken_the_seat() {
    for is_delayed in [false, true] {
        let mut group = Group::new(3);
        let keeper = group.leader_among(&[0, 1, 2]).unwrap();
        let (old, other) = ((keeper + 1) % 3, (keeper + 2) % 3);
        group.processes[old].consensus.stop(group.now);
        assert!(group.processes[keeper].consensus.offer_leadership(group.now, &[other as u8]));
        group.run(&[0, 1, 2]);
        let again = group.start_on(old as u8, group.processes[old].disk.clone());
        let incarnation = group.processes[again].consensus.incarnation();
        while group.processes[keeper].consensus.incarnation_of(old as u8) != Some(incarnation) {
            group.run_for(1, &[keeper, again]);
        }
        let mut missed = group.processes[keeper].poll(group.now);
        missed.truncate(1);
        let twin = group.start(old as u8);
        group.cuts.push((twin, keeper));
        group.run(&[twin, keeper, other]);
        group.write(&[twin, other]);

        if is_delayed {
            group.run_for(15, &[again, other]);
            group.deliver(keeper, again, missed);
        }
        group.run(&[again, keeper]);
        assert_eq!(group.leader_among(&[again, keeper]), None, "neither has the write");
    }
}

/// Two disks of five are lost, one after the other, and two more members restart.
#[test]
fn a_leader_does_not_count_a_lost_disk_once_a_follower_has_reported_to_its_successor() {
    let mut group = Group::new(5);
    let leader = group.leader_among(&[0, 1, 2, 3, 4]).unwrap();
    let [wiped, follower, third, fourth] = [1, 2, 3, 4].map(|step| (leader + step) % 5);
    group.processes[leader].consensus.propose(WRITE.into());
    group.run_for(2, &[leader, wiped]);

    // The three newcomers each get a report from the leader, which hears no more of them, and one from the follower.
    let mut newcomers = vec![group.start(wiped as u8)];
    newcomers.extend([third, fourth].map(|it| group.start_on(it as u8, group.processes[it].disk.clone())));
    group.run_for(1, &[&newcomers[..], &[leader]].concat());
    group.cuts.extend(newcomers.iter().map(|&it| (it, leader)));
    group.run_for(1, &[&newcomers[..], &[leader]].concat());
    group.run_for(40, &[&newcomers[..], &[follower]].concat());

    group.run_for(40, &[leader, follower]);
    let has_write = |process: &Process| process.applied.iter().any(|entry| entry.data == WRITE);
    let was_acknowledged = has_write(&group.processes[leader]);
    newcomers.push(group.start(leader as u8));
    group.run(&newcomers);
    assert!(!was_acknowledged || group.leader_among(&newcomers).is_none(), "a leader that lacks the write");
    group.run(&[&newcomers[..], &[follower]].concat());
    assert!(group.leader_among(&[&newcomers[..], &[follower]].concat()).is_some());
}

/// The same faults, during an election.
#[test]
fn a_candidate_does_not_count_a_lost_disks_vote_once_a_voter_has_reported_to_its_successor() {
    lose_a_disk_that_has_voted(false);
}

#[test]
fn a_candidate_does_not_count_a_lost_disks_vote_once_it_has_met_the_successor() {
    lose_a_disk_that_has_voted(true);
}

fn lose_a_disk_that_has_voted(does_candidate_hear: bool) {
    let mut group = Group::new(5);
    let candidate = group.leader_among(&[0, 1, 2, 3, 4]).unwrap();
    let others = Vec::from_iter((0..5).filter(|&it| it != candidate));
    let [third, fourth, wiped, voter] = others[..] else { unreachable!() };
    // The leader stands again. These two have the last turns, so they let it.
    let before = group.processes[candidate].consensus.term();
    group.processes[candidate].consensus.step_down(group.now);
    for it in [wiped, voter] {
        group.processes[it].consensus.handle_disconnect(group.now, candidate as u8);
    }
    group.run_for(1, &[candidate, wiped, voter]);
    let term = group.processes[candidate].consensus.term();
    assert!(term > before);
    let is_for_voter = |output: &Output| matches!(output, Output::Send { to, .. } if usize::from(*to) == voter);
    let (held, sent) = (0..2).flat_map(|_| group.processes[candidate].poll(group.now)).partition(is_for_voter);
    group.deliver(candidate, wiped, sent);
    group.run_for(2, &[candidate, wiped]);
    assert_eq!(group.processes[wiped].disk.state.hard_state.term, term, "it has voted");

    // The three newcomers each get a report from the candidate, and then claim their seats at the voter.
    let mut newcomers = vec![group.start(wiped as u8)];
    newcomers.extend([third, fourth].map(|it| group.start_on(it as u8, group.processes[it].disk.clone())));
    group.run_for(1, &[&newcomers[..], &[candidate]].concat());
    group.cuts.extend(newcomers.iter().map(|&it| (it, candidate)).filter(|_| !does_candidate_hear));
    group.run_for(1, &[&newcomers[..], &[candidate]].concat());
    group.run_for(40, &[&newcomers[..], &[voter]].concat());

    group.deliver(candidate, voter, held);
    group.run_for(2, &[candidate, voter]);
    assert_eq!(group.processes[voter].disk.state.hard_state.term, term, "it has voted");
    let has_led = group.processes[candidate].consensus.is_leader();
    newcomers.push(group.start(candidate as u8));
    group.run(&newcomers);
    let rival = group.leader_among(&newcomers).expect("they are a majority");
    assert!(!has_led || group.processes[rival].consensus.term() != term, "two leaders in one term");
}

/// A newcomer that has missed its admission, while a second process has since held the seat and acknowledged a write.
struct Overtaken {
    group: Group,
    /// The newcomer, the leader and the third member.
    running: [usize; 3],
    admission: EntryId,
    /// What the leader sent when the admission was committed.
    missed: Vec<Output>,
}

impl Overtaken {
    fn new() -> Self {
        let mut group = Group::new(3);
        let leader = group.leader_among(&[0, 1, 2]).unwrap();
        let (member, other) = ((leader + 1) % 3, (leader + 2) % 3);
        let first = group.start(member as u8);
        let (running, name) = ([first, leader, other], group.processes[first].consensus.incarnation().0.to_le_bytes());
        let admission = loop {
            group.run_for(1, &running);
            if let Some(entry) = group.processes[leader].applied.iter().find(|entry| entry.data.ends_with(&name)) {
                break entry.id;
            }
        };
        let missed = group.processes[leader].poll(group.now);
        let second = group.start(member as u8);
        group.run(&[second, leader, other]);
        // So much that the write is not among the first entries that the newcomer gets.
        for _ in 0..300 {
            group.processes[leader].consensus.propose(vec![0; MESSAGE_BYTES].into());
        }
        group.write(&[second, leader]);
        Self { group, running, admission, missed }
    }

    /// The third member's disk is full, and the leader cannot reach it. So only a census can let the newcomer join.
    fn with_census() -> Self {
        let mut this = Self::new();
        let [_, leader, other] = this.running;
        this.group.processes[other].consensus.is_disk_full = true;
        this.group.cuts.push((leader, other));
        this
    }

    fn step(&mut self) {
        self.group.run_for(1, &self.running);
        let Process { consensus, disk, .. } = &self.group.processes[self.running[0]];
        assert!(!consensus.is_voter() || disk.entries.iter().any(|entry| entry.data == WRITE), "it votes too soon");
    }
}

#[test]
fn a_leader_does_not_repeat_an_admission_from_before_the_seat_changed_hands() {
    let mut it = Overtaken::new();
    let [first, leader, _] = it.running;
    let (member, incarnation) = (it.group.processes[first].member, it.group.processes[first].consensus.incarnation());
    for _ in 0..200 {
        it.step();
        it.group.processes[leader].consensus.admit(member, incarnation, it.admission);
    }
    assert!(it.group.processes[first].consensus.is_voter());
}

#[test]
fn a_process_does_not_vote_on_finding_such_an_admission_in_the_log() {
    let mut it = Overtaken::with_census();
    (0..200).for_each(|_| it.step());
    assert!(it.group.processes[it.running[0]].consensus.is_voter());
}

#[test]
fn a_process_that_has_claimed_its_seat_ignores_such_an_admission_that_comes_late() {
    for delay in 0..30 {
        let mut it = Overtaken::with_census();
        let [first, leader, _] = it.running;
        (0..delay).for_each(|_| it.step());
        it.group.deliver(leader, first, std::mem::take(&mut it.missed));
        (0..100).for_each(|_| it.step());
    }
}

#[test]
fn twins_do_not_each_found_the_group_with_another_member() {
    let mut group = Group::unfounded(3);
    let twin = group.start(0);
    group.passes_only_hellos = true;
    // Each twin takes its census before the other two have heard each other.
    for pair in [[0, 1], [0, 2], [0, 1], [twin, 1], [twin, 2], [twin, 1], [1, 2], [twin, 1], [twin, 2], [1, 2]] {
        group.run_for(40, &pair);
    }
    group.passes_only_hellos = false;
    let halves = [[0, 1], [twin, 2]];
    halves.iter().for_each(|half| group.run(half));
    assert_eq!(halves.iter().filter_map(|half| group.leader_among(half)).count(), 1);
}

/// It is a voter with an empty log, which does not yet say what group it belongs to.
#[test]
fn a_process_that_was_replaced_during_the_founding_is_not_given_the_seat_back() {
    let (mut group, old) = (Group::unfounded(3), 2);
    while !group.processes[old].consensus.is_voter() {
        group.run_for(1, &[0, 1, old]);
    }
    let twin = group.start(2);
    group.run(&[0, 1]);
    group.run(&[0, 1, twin]);
    let leader = group.leader_among(&[0, 1]).unwrap();
    group.write(&[leader, twin]);

    // Any other message would tell it that it has been replaced.
    group.passes_only_hellos = true;
    group.run_for(40, &[0, 1, old]);
    group.passes_only_hellos = false;
    let rivals = [old, 1 - leader];
    group.run(&rivals);
    assert_eq!(group.leader_among(&rivals), None, "neither has the write");
    assert_eq!(group.processes[old].ended, Some(DiskError::Superseded { is_rival_running: false }));
}

/// A minority of the members has two machines each, of which either may run. Any process may restart on its own disk.
#[test]
fn twins_that_take_turns_never_commit_different_entries() {
    for seed in 0..200 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let size = [3, 3, 4, 5][seed as usize % 4];
        let mut group = Group::new(size);
        let mut machines: Vec<_> = (0..usize::from(size)).map(|process| vec![process]).collect();
        for member in 0..(size - 1) / 2 {
            machines[usize::from(member)].push(group.start(member));
        }
        for _ in 0..40 {
            let mut running = Vec::new();
            for (member, twins) in (0..).zip(&mut machines) {
                let choice = random.random_range(0..twins.len());
                let process = &mut twins[choice];
                if group.processes[*process].ended.is_some() || random.random_ratio(1, 12) {
                    *process = group.start_on(member, group.processes[*process].disk.clone());
                }
                running.extend(random.random_ratio(3, 4).then_some(*process));
            }
            if let Some(leader) = group.leader_among(&running).filter(|&it| group.processes[it].consensus.can_propose())
            {
                group.processes[leader].consensus.propose(WRITE.into());
            }
            group.run_for([2, 5, 12, 30, 150, 300][random.random_range(0..6)], &running);
        }
        let mut running: Vec<_> = machines.iter().map(|twins| twins[0]).collect();
        for _ in 0..2 {
            for (member, process) in (0..).zip(&mut running) {
                if group.processes[*process].ended.is_some() {
                    *process = group.start_on(member, group.processes[*process].disk.clone());
                }
            }
            group.run(&running);
        }
        assert!(running.iter().all(|&it| group.processes[it].consensus.is_voter()), "seed {seed}");
        let ids = |process: &Process| Vec::from_iter(process.applied.iter().map(|entry| entry.id));
        let agreed = ids(&group.processes[running[0]]);
        assert!(group.processes.iter().all(|process| agreed.starts_with(&ids(process))), "seed {seed}");
    }
}

/// Starts a second process for the `old` member. It hears from the `others`, and then claims the seat at `witnesses` alone.
fn claim_at(group: &mut Group, old: usize, witnesses: &[usize], others: &[usize]) -> usize {
    let twin = group.restart(old);
    // There is no election and no entry, with which the claim would be saved anyway.
    group.passes_only_hellos = true;
    for &other in others.iter().chain(witnesses) {
        group.run_for(20, &[twin, other]);
    }
    group.passes_only_hellos = false;
    twin
}

/// Lets the `writers` commit if they can. The `rivals` lack that write, and must then elect nobody.
fn assert_no_rival_majority(group: &mut Group, writers: &[usize], rivals: &[usize]) {
    group.run(writers);
    let Some(leader) = group.leader_among(writers) else { return };
    group.processes[leader].consensus.propose(WRITE.into());
    group.run(writers);
    assert!(group.processes[leader].applied.iter().any(|entry| entry.data == WRITE));
    group.run(rivals);
    assert_eq!(group.leader_among(rivals), None, "a leader that lacks the write");
}

/// A member hears the claim and restarts, and the old process returns before the third member has heard it.
fn restart_one_witness(is_disk_full: bool) {
    let mut group = Group::new(3);
    let third = group.leader_among(&[0, 1, 2]).unwrap();
    let (old, witness) = ((third + 1) % 3, group.restart((third + 2) % 3));
    group.processes[witness].consensus.is_disk_full = is_disk_full;
    let twin = claim_at(&mut group, old, &[witness], &[third, witness]);

    let again = group.restart(witness);
    group.run(&[old, again, third]);
    assert_no_rival_majority(&mut group, &[old, again], &[twin, third]);
    group.run(&[twin, again, third]);
    assert!(group.processes[twin].consensus.is_voter());
}

#[test]
fn a_claim_outlasts_the_restart_of_a_member_that_has_heard_it() {
    restart_one_witness(false);
}

#[test]
fn a_census_does_not_count_a_full_disks_report_once_its_process_has_been_replaced() {
    restart_one_witness(true);
}

/// Both other members hear the claim and restart, and the old process returns.
fn restart_both_witnesses(is_disk_full: bool) {
    let mut group = Group::new(3);
    let old = (group.leader_among(&[0, 1, 2]).unwrap() + 1) % 3;
    let witnesses = [1, 2].map(|step| group.restart((old + step) % 3));
    witnesses.iter().for_each(|&it| group.processes[it].consensus.is_disk_full = is_disk_full);
    let twin = claim_at(&mut group, old, &witnesses, &witnesses);
    assert!(group.processes[twin].consensus.is_voter());

    let [first, second] = witnesses.map(|it| group.restart(it));
    group.run(&[old, first, second]);
    assert_no_rival_majority(&mut group, &[old, first], &[twin, second]);
    group.run(&[twin, first, second]);
    assert!(group.processes[twin].consensus.is_voter() && group.leader_among(&[twin, first, second]).is_some());
}

#[test]
fn a_claim_outlasts_the_restart_of_all_other_members() {
    restart_both_witnesses(false);
}

#[test]
fn a_process_claims_again_if_no_disk_could_save_its_claim() {
    restart_both_witnesses(true);
}

/// The keeper is replaced by a census. The member that it would vouch for hears the claim, and restarts once more.
fn replace_the_keeper(is_disk_full: bool) {
    let mut group = Group::new(3);
    let keeper = group.leader_among(&[0, 1, 2]).unwrap();
    let (stopped, third) = ((keeper + 1) % 3, (keeper + 2) % 3);
    group.processes[stopped].consensus.stop(group.now);
    group.run(&[0, 1, 2]);
    let witness = group.restart(stopped);
    group.processes[witness].consensus.is_disk_full = is_disk_full;
    let twin = claim_at(&mut group, keeper, &[third, witness], &[third, witness]);
    group.run(&[twin, third]);
    let has_gone_on = group.leader_among(&[twin, third]).is_some();
    assert!(has_gone_on || is_disk_full);
    if has_gone_on {
        group.write(&[twin, third]);
    }

    let again = group.restart(witness);
    group.run(&[keeper, again]);
    assert!(!has_gone_on || !group.processes[again].consensus.is_voter(), "neither has the write");
    if !has_gone_on {
        assert_no_rival_majority(&mut group, &[keeper, again], &[twin, third]);
    }
}

#[test]
fn a_keeper_that_has_been_replaced_vouches_for_nothing() {
    replace_the_keeper(false);
}

#[test]
fn a_keeper_that_has_been_replaced_makes_no_majority_with_a_disk_that_could_save_nothing() {
    replace_the_keeper(true);
}

/// The disk of a node that has stopped gracefully fills, and the whole site is restarted twice.
#[test]
fn a_full_disk_holds_up_a_census_only_while_its_keeper_may_still_run() {
    for is_graceful in [true, false] {
        let mut group = Group::new(3);
        let keeper = group.leader_among(&[0, 1, 2]).unwrap();
        let mut running = [(keeper + 1) % 3, keeper, (keeper + 2) % 3];
        group.processes[running[0]].consensus.stop(group.now);
        for _ in 0..2 {
            group.run(&running);
            if is_graceful {
                running.iter().for_each(|&it| group.processes[it].consensus.stop(group.now));
                group.run(&running);
            }
            running = [(keeper + 1) % 3, running[1], running[2]].map(|it| group.restart(it));
            group.processes[running[0]].consensus.is_disk_full = true;
            group.processes[running[0]].is_hung = true;
            group.run(&running);
            let successor = &group.processes[running[1]].consensus;
            assert_eq!(successor.is_voter(), is_graceful);
            assert_eq!(successor.advice(group.now).is_some_and(|it| it.contains("full or hung")), !is_graceful);
        }
        group.processes[running[0]].consensus.is_disk_full = false;
        group.processes[running[0]].is_hung = false;
        group.write(&running);
        assert!(running.iter().all(|&it| group.processes[it].consensus.is_voter()));
    }
}

#[test]
fn an_empty_node_that_alone_remembers_a_claim_is_still_admitted() {
    let mut group = Group::new(3);
    // Processes of member 1 claim its seat in turn, and die. The third member cannot save that.
    let (empty, third) = (group.start(0), group.restart(2));
    group.processes[third].consensus.is_disk_full = true;
    for _ in 0..3 {
        claim_at(&mut group, 1, &[empty], &[third, empty]);
    }
    let mut running = [0, group.restart(1), group.restart(third)];
    group.run(&running);
    let leader = group.leader_among(&running).unwrap();
    assert!(leader == running[1] || group.processes[leader].consensus.offer_leadership(group.now, &[1]));
    group.run(&running);

    running[0] = empty;
    for _ in 0..3 {
        group.run(&running);
        running = running.map(|it| if group.processes[it].ended.is_some() { group.restart(it) } else { it });
    }
    assert!(group.processes[empty].consensus.is_voter());
}

/// The keeper freezes at the end of its own graceful stop, and the site goes on beside a full disk. Then one more process
/// freezes and is replaced, which that disk cannot record either.
#[test]
fn a_keeper_that_has_stopped_vouches_for_nothing() {
    for is_third_replaced in [false, true] {
        let mut group = Group::new(3);
        let keeper = group.leader_among(&[0, 1, 2]).unwrap();
        let (stopped, third) = ((keeper + 1) % 3, (keeper + 2) % 3);
        for process in [stopped, keeper] {
            group.processes[process].consensus.stop(group.now);
            group.run(&[0, 1, 2]);
        }
        let [next, witness] = [keeper, stopped].map(|it| group.restart(it));
        group.processes[witness].consensus.is_disk_full = true;
        group.run(&[next, third]);
        let (old, other) = if is_third_replaced { (third, next) } else { (next, third) };
        let twin = claim_at(&mut group, old, &[other, witness], &[other, witness]);
        group.write(&[twin, other]);

        let again = group.restart(witness);
        group.run(&[keeper, again]);
        group.run(&[old, again]);
        assert_eq!(group.leader_among(&[old, again]), None, "a leader that lacks the write");
    }
}

/// Every stop is graceful. The keeper's node is restarted alone or beside the third, and then the whole site beside a full disk.
#[test]
fn later_stops_of_the_keepers_node_do_not_make_a_site_wait_for_a_full_disk() {
    for is_alone in [true, false] {
        let mut group = Group::new(3);
        let mut keeper = group.leader_among(&[0, 1, 2]).unwrap();
        let (stopped, third) = ((keeper + 1) % 3, (keeper + 2) % 3);
        group.processes[stopped].consensus.stop(group.now);
        group.run(&[0, 1, 2]);
        for _ in 0..3 {
            let beside = |process| if is_alone { vec![process] } else { vec![process, third] };
            group.run(&beside(keeper));
            group.processes[keeper].consensus.stop(group.now);
            group.run(&beside(keeper));
            keeper = group.restart(keeper);
        }
        let [full, third] = [stopped, third].map(|it| group.restart(it));
        group.processes[full].consensus.is_disk_full = true;
        group.run(&[full, keeper, third]);
        group.write(&[keeper, third]);
    }
}

//! Bookings that read a partner's exact count, and write back their own port's. Every commit adds one to a count, so a booking's
//! two numbers say where it stands among all the others.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidemark_base::NodeId;
use tidemark_core::{LaneStatus, Mistake};
use tidemark_simulator::{EPOCH, Fault, Mix, Return, ScriptedSession};

use super::{STEP, Sessions, plan_of, value};
use crate::cluster::millis;

const PORTS: [&str; 3] = ["A", "B", "C"];
const FILE: &str = r#"
sites = { A = 3, B = 3, C = 3 }
load = { A = 3, B = 2, C = 1 }
links = { A = { B = 100, C = 40 }, B = { C = 80 } }
copies.pools = { A = ["B", "C"], B = ["A", "C"], C = ["A", "B"] }
copies.plans = { A = ["B", "C"], B = ["A", "C"], C = ["A", "B"] }
settings = { order = ["A", "B", "C"], lanes = "on", late_tables = ["pools"] }
"#;

/// A port, and one of its rows.
type Row = (usize, u32);

/// What comes each second, at each port.
#[derive(Clone, Default)]
struct Traffic {
    /// For each of `rows`.
    bookings: f64,
    plain_writes: f64,
    rows: Range<u32>,
    /// Before each statement of a booking.
    pause: Duration,
    /// The share of bookings that go on to another partner than their first statement has named.
    straying: f64,
}

#[derive(Clone, Debug, Default)]
struct Job {
    row: Row,
    /// The port that its first statement names, and the one whose count it reads. A plain write has none.
    partners: Option<(usize, usize)>,
    pause: Duration,
    settings: &'static str,
    arrived: Duration,
    took: Duration,
    tries: u32,
    /// The partner's count that had been acknowledged when its last try began.
    acknowledged: u64,
    /// To the statements of that try.
    replies: Vec<String>,
    error: Option<String>,
}

struct Desk {
    it: Sessions,
    random: ChaCha8Rng,
    /// By port. The last node of each has no clients, so that it can be killed.
    idle: [Vec<ScriptedSession>; 3],
    /// Each with the time for its next statement, unless it waits for an answer.
    open: Vec<(ScriptedSession, Job, Option<Duration>)>,
    /// Each booking sends this after BEGIN.
    settings: &'static str,
    acknowledged: BTreeMap<Row, u64>,
    done: Vec<Job>,
}

impl Job {
    fn count(&self, statement: usize) -> u64 {
        value(&self.replies[statement])
    }

    /// The count that it left, if it has committed.
    fn wrote(&self) -> Option<u64> {
        self.error.is_none().then(|| if self.partners.is_some() { self.count(2) + 1 } else { self.count(0) })
    }

    fn next_query(&self) -> Option<String> {
        let at = |port: usize| format!("WHERE owner = '{}' AND id = {}", PORTS[port], self.row.1);
        let here = at(self.row.0);
        Some(match (self.partners, self.replies.len()) {
            _ if self.replies.last().is_some_and(|it| it.contains('!')) => "ROLLBACK".into(),
            _ if self.error.is_some() => return None,
            (None, 0) => format!("UPDATE pools SET free = free + 1 {here} RETURNING free"),
            (Some((named, _)), 0) => format!("BEGIN; {}; SELECT berth FROM plans {}", self.settings, at(named)),
            (Some((_, partner)), 1) => format!("SELECT free FROM pools {}", at(partner)),
            (Some(_), 2) => format!("SELECT free FROM pools {here}"),
            (Some(_), 3) => format!("UPDATE pools SET free = {} {here}", self.count(2) + 1),
            (Some(_), 4) => "COMMIT".into(),
            _ => return None,
        })
    }

    fn note(&mut self, reply: String) {
        match self.replies.last().and_then(|last| last.split_once('!')).map(|(_, code)| code.to_owned()) {
            Some(code) if code == "40001" => self.replies.clear(),
            Some(code) => (self.error, self.replies) = (Some(code), Vec::new()),
            None => self.replies.push(reply),
        }
    }
}

impl Desk {
    /// Its nodes have seen enough bookings to know what they do.
    fn start(seed: u64) -> Self {
        Self::start_with(seed, "")
    }

    fn start_with(seed: u64, settings: &'static str) -> Self {
        let mut it = Sessions::start_on(Mix::quiet(plan_of(FILE)), "A", &[]);
        let session = it.open("A", 0);
        it.ask(session, "CREATE TABLE plans (owner text, id integer, berth integer, PRIMARY KEY (owner, id))");
        for (port, table) in PORTS.into_iter().flat_map(|port| [(port, "pools"), (port, "plans")]) {
            let session = it.open(port, 0);
            let rows = format!("INSERT INTO {table} SELECT '{port}', id, 0 FROM generate_series(1, 8) id");
            assert_eq!(it.ask(session, &rows), "INSERT 0 8");
        }
        let (idle, open, acknowledged, done) = Default::default();
        let mut desk = Self { it, random: ChaCha8Rng::seed_from_u64(seed), idle, open, settings, acknowledged, done };
        desk.run(&Traffic { bookings: 3.0, plain_writes: 5.0, rows: 1..9, ..Traffic::default() }, millis(2500));
        desk.finish();
        desk
    }

    fn node(&self, port: usize, member: u8) -> NodeId {
        NodeId { site: self.it.cluster.placement().site_named(PORTS[port]).unwrap(), member }
    }

    fn lanes(&self, port: usize) -> LaneStatus {
        let leader = self.it.cluster.leader(self.node(port, 0).site).unwrap();
        self.it.cluster.status(leader).unwrap().leading.lanes
    }

    fn run(&mut self, traffic: &Traffic, time: Duration) {
        for _ in 0..time.as_micros() / STEP.as_micros() {
            for row in (0..3).flat_map(|port| traffic.rows.clone().map(move |id| (port, id))) {
                if self.random.random_bool(traffic.bookings * STEP.as_secs_f64()) {
                    let named = (row.0 + self.random.random_range(1..3)) % 3;
                    let partner = if self.random.random_bool(traffic.straying) { 3 - row.0 - named } else { named };
                    self.add(Job { row, partners: Some((named, partner)), pause: traffic.pause, ..Job::default() });
                }
                if self.random.random_bool(traffic.plain_writes * STEP.as_secs_f64()) {
                    self.add(Job { row, ..Job::default() });
                }
            }
            self.step();
        }
    }

    fn add(&mut self, job: Job) {
        let (port, now) = (job.row.0, self.it.cluster.now());
        let session = self.idle[port].pop();
        let session = session.unwrap_or_else(|| self.it.open(PORTS[port], self.random.random_range(0..2)));
        self.open.push((session, Job { arrived: now, settings: self.settings, ..job }, Some(now)));
    }

    fn step(&mut self) {
        self.it.pass(STEP);
        let now = self.it.cluster.now();
        for (session, mut job, mut due) in std::mem::take(&mut self.open) {
            if let Some(reply) = due.is_none().then(|| self.it.cluster.replies(session)).flatten() {
                job.note(reply);
                due = Some(now + job.pause);
            }
            match due.map(|due| (due, job.next_query())) {
                Some((_, None)) => {
                    let count = self.acknowledged.entry(job.row).or_default();
                    *count = job.wrote().unwrap_or(0).max(*count);
                    self.idle[job.row.0].insert(0, session);
                    self.done.push(Job { took: now - job.arrived, ..job });
                    continue;
                }
                Some((at, Some(query))) if at <= now => {
                    if let Some((_, partner)) = job.partners.filter(|_| job.replies.is_empty()) {
                        job.acknowledged = self.acknowledged.get(&(partner, job.row.1)).copied().unwrap_or(0);
                        job.tries += 1;
                    }
                    self.it.cluster.send_query(session, &query).unwrap();
                    due = None;
                }
                _ => {}
            }
            self.open.push((session, job, due));
        }
    }

    /// All that have ended since the last time.
    fn finish(&mut self) -> Vec<Job> {
        let deadline = self.it.cluster.now() + millis(30_000);
        while !self.open.is_empty() {
            assert!(self.it.cluster.now() < deadline, "a job never ends: {:?}", self.open[0].1);
            self.step();
        }
        std::mem::take(&mut self.done)
    }
}

/// The bookings that have committed.
fn bookings(jobs: &[Job]) -> impl Iterator<Item = &Job> + Clone {
    jobs.iter().filter(|job| job.partners.is_some() && job.error.is_none())
}

fn stale(jobs: &[Job]) -> Option<&Job> {
    bookings(jobs).find(|job| job.count(1) < job.acknowledged)
}

/// No two commits have left one count, and no two bookings have each missed the other.
#[track_caller]
fn assert_serializable(jobs: &[Job]) {
    let mut writers = BTreeMap::new();
    for job in jobs.iter().filter(|job| job.error.is_none()) {
        assert!(writers.insert((job.row, job.wrote()), job).is_none(), "an update is lost: {job:?}");
    }
    let misses = |one: &Job, other: &Job| {
        one.partners.is_some_and(|it| (it.1, one.row.1) == other.row) && Some(one.count(1)) < other.wrote()
    };
    for one in bookings(jobs) {
        let other = bookings(jobs).find(|other| misses(one, other) && misses(other, one));
        assert!(other.is_none(), "{one:?} and {other:?} have each missed the other");
    }
}

fn busy() -> Traffic {
    Traffic { bookings: 50.0, plain_writes: 50.0, rows: 1..2, ..Traffic::default() }
}

#[test]
fn bookings_on_hot_rows_wait_for_a_window_and_then_win_their_first_try() {
    (1..5).for_each(hot_rows_with);
}

fn hot_rows_with(seed: u64) {
    let mut desk = Desk::start(seed);
    let before = desk.lanes(0).window_commits;
    desk.run(&busy(), millis(3000));
    let jobs = desk.finish();
    assert_serializable(&jobs);
    assert!(stale(&jobs).is_none() && jobs.iter().all(|job| job.error.is_none()));
    let share =
        |is_so: fn(&Job) -> bool| bookings(&jobs).filter(|it| is_so(it)).count() * 100 / bookings(&jobs).count();
    assert!(share(|job| job.tries > 1) <= 2, "{} in 100 have lost", share(|job| job.tries > 1));
    assert!(share(|job| job.took > millis(300)) <= 10, "{} in 100 were slow", share(|job| job.took > millis(300)));
    assert!(jobs.iter().all(|job| job.partners.is_some() || job.took < millis(50)), "a plain write was held up");
    let at_first = bookings(&jobs).filter(|job| job.row.0 == 0).count() as u64;
    assert!(desk.lanes(0).window_commits - before >= at_first * 9 / 10);
}

#[test]
fn a_row_that_cannot_keep_up_has_its_own_bookings_refused_within_a_second() {
    let mut desk = Desk::start(2);
    let slow = Traffic { bookings: 250.0, pause: millis(2), ..busy() };
    let others = Traffic { bookings: 30.0, rows: 2..9, ..slow.clone() };
    for _ in 0..300 {
        desk.run(&slow, millis(9));
        desk.run(&others, millis(1));
    }
    let jobs = desk.finish();
    assert_serializable(&jobs);
    let refused = Vec::from_iter(jobs.iter().filter(|job| job.error.is_some()));
    assert!(refused.len() > 100 && bookings(&jobs).filter(|job| job.row.1 == 1).count() > 300);
    for job in refused {
        assert!(job.row.1 == 1 && job.error.as_deref() == Some("53T01"), "{job:?}");
        assert!(job.took < millis(1000) * job.tries, "{job:?}");
    }
    assert!(jobs.iter().all(|job| job.partners.is_some() || job.took < millis(50)), "a plain write was held up");
}

/// A's row must be busy for most of the time, although its partners' marks come 20 and 50 ms into each phase of 75.
#[test]
fn a_hot_row_is_served_past_the_end_of_its_phase_and_so_keeps_up() {
    for seed in 10..13 {
        let mut desk = Desk::start(seed);
        let elsewhere = Traffic { bookings: 10.0, pause: millis(1), ..busy() };
        for _ in 0..4000 {
            if desk.random.random_bool(0.075) {
                let partner = desk.random.random_range(1..3);
                desk.add(Job { row: (0, 1), partners: Some((partner, partner)), pause: millis(1), ..Job::default() });
            }
            desk.run(&elsewhere, millis(1));
        }
        let jobs = desk.finish();
        assert_serializable(&jobs);
        assert!(stale(&jobs).is_none());
        let refused = jobs.iter().filter(|job| job.error.is_some()).count();
        let lost = bookings(&jobs).filter(|job| job.tries > 1).count();
        let slow = share_of(&jobs, |job| job.took > millis(350));
        assert!(refused == 0 && lost <= 5 && slow <= 10, "seed {seed}: {refused} refused, {lost} lost, {slow}% slow");
        assert!(jobs.iter().all(|job| job.partners.is_some() || job.took < millis(50)), "a plain write was held up");
    }
}

#[test]
fn clients_that_pause_in_their_windows_and_second_tries_hold_no_clock_for_long() {
    let mut desk = Desk::start(3);
    let watcher = desk.it.open("B", 0);
    let mut lag_max = 0;
    for round in 0..200 {
        // Each is given up before its last try, which may hold the clock.
        desk.open.retain(|(_, job, _)| job.tries < 2 || !job.replies.is_empty() && job.replies.len() < 5);
        if round % 10 == 0 {
            desk.add(Job { row: (0, 1), partners: Some((2, 2)), pause: millis(60), ..Job::default() });
        }
        desk.it.cluster.send_query(watcher, "SELECT max(lag_ms) FROM tidemark.copies WHERE owner = 'A'").unwrap();
        desk.run(&Traffic { bookings: 10.0, ..busy() }, millis(10));
        lag_max = lag_max.max(value(&desk.it.cluster.replies(watcher).unwrap()));
    }
    assert!(desk.lanes(0).windows_missed >= 10);
    // A link, a phase, the hold, and two commits.
    assert!(lag_max <= 50 + 75 + 10 + 15, "{lag_max}");
}

/// Of the bookings, in percent.
fn share_of(jobs: &[Job], is_so: impl Fn(&Job) -> bool) -> usize {
    bookings(jobs).filter(|job| is_so(job)).count() * 100 / bookings(jobs).count()
}

#[test]
fn phases_grow_for_blocks_that_miss_their_windows_and_shorten_afterwards() {
    (1..13).for_each(slow_and_then_prompt_with);
}

fn slow_and_then_prompt_with(seed: u64) {
    let mut desk = Desk::start(seed);
    let prompt = Traffic { bookings: 10.0, plain_writes: 10.0, rows: 1..9, ..Traffic::default() };
    let mut measure = |traffic: &Traffic, settling| {
        desk.run(traffic, millis(settling));
        let from = desk.it.cluster.now();
        desk.run(traffic, millis(1500));
        let mut jobs = desk.finish();
        assert_serializable(&jobs);
        assert!(stale(&jobs).is_none());
        jobs.retain(|job| job.arrived >= from);
        jobs
    };
    // The link between A and B leaves 22 ms of a phase. The last tries of those that lose before the phases have grown take seconds to drain.
    let slow = measure(&Traffic { pause: millis(10), bookings: 5.0, ..prompt.clone() }, 7000);
    assert!(share_of(&slow, |job| job.tries > 1) <= 5, "{} in 100 have lost", share_of(&slow, |job| job.tries > 1));
    let late = share_of(&measure(&prompt, 7000), |job| job.took > millis(260));
    assert!(late <= 2, "{late} in 100 were slow");
}

#[test]
fn a_port_that_keeps_stalling_holds_up_only_the_bookings_that_read_its_rows() {
    let mut desk = Desk::start(8);
    let (nodes, traffic) = ([0, 1, 2].map(|member| desk.node(1, member)), Traffic { bookings: 70.0, ..busy() });
    for _ in 0..25 {
        for (fault, most) in [(Fault::Pause as fn(NodeId) -> Fault, 100), (Fault::Resume, 220)] {
            nodes.iter().for_each(|&node| desk.it.cluster.inject(fault(node)).unwrap());
            let time = millis(desk.random.random_range(20..most));
            desk.run(&traffic, time);
        }
    }
    let mut jobs = desk.finish();
    assert_serializable(&jobs);
    assert!(stale(&jobs).is_none());
    let refused = Vec::from_iter(jobs.iter().filter(|job| job.error.is_some()));
    assert!(refused.iter().all(|job| job.partners.is_some() && job.error.as_deref() == Some("53T01")), "{refused:?}");
    assert!(refused.len() * 4 < bookings(&jobs).count(), "{} were refused", refused.len());
    jobs.retain(|job| job.row.0 != 1);
    jobs.retain(|job| job.partners.is_none_or(|(_, partner)| partner != 1));
    assert_eq!(jobs.iter().filter(|job| job.error.is_some()).count(), 0);
    let late = share_of(&jobs, |job| job.took > millis(400));
    assert!(late <= 5, "{late} in 100 were slow, of those that had nothing to do with that port");
}

#[test]
fn blocks_that_begin_alike_but_mostly_only_read_do_not_wait() {
    let mut desk = Desk::start(4);
    let reader = desk.it.open("A", 0);
    let waits = Vec::from_iter((0..20).map(|_| {
        let began = desk.it.cluster.now();
        desk.it.ask(reader, "BEGIN; SELECT berth FROM plans WHERE owner = 'B' AND id = 1");
        assert_eq!(desk.it.ask(reader, "COMMIT"), "COMMIT");
        desk.it.cluster.now() - began > millis(20)
    }));
    assert!(waits[0] && !waits[16..].contains(&true), "{waits:?}");
}

/// Each fault lasts for up to a second, and some bookings are not as their nodes expect.
fn run_with_faults(mut desk: Desk, seed: u64) -> Vec<Job> {
    let traffic = Traffic { bookings: 20.0, straying: 0.15, ..busy() };
    let mut windows_given = 0;
    for round in 0..7 {
        let (port, member) = (desk.random.random_range(0..3), desk.random.random_range(0..3));
        let [node, last, other] = [(port, member), (port, 2), ((port + 1) % 3, 0)].map(|it| desk.node(it.0, it.1));
        let leader = desk.it.cluster.leader(node.site).unwrap_or(node);
        let [here, there] = [node, other].map(|it| Vec::from_iter(desk.it.cluster.placement().nodes(it.site)));
        let (fault, cure) = match (round + seed) % 7 {
            0 => (Fault::HandOver(leader), None),
            1 => (Fault::Pause(leader), Some(Fault::Resume(leader))),
            2 => (Fault::Kill(last), Some(Fault::Start(last, Return::Intact))),
            3 => (Fault::Cut(here.clone(), there.clone()), Some(Fault::Mend(here, there))),
            4 => (Fault::SlowSite(node.site, millis(150)), Some(Fault::SlowSite(node.site, Duration::ZERO))),
            5 => (Fault::SlowDisk(leader, millis(40)), Some(Fault::SlowDisk(leader, Duration::ZERO))),
            _ => (Fault::Jitter(millis(30)), Some(Fault::Jitter(Duration::ZERO))),
        };
        windows_given += (0..3).map(|port| desk.lanes(port).windows_given).sum::<u64>();
        desk.it.cluster.inject(fault).unwrap();
        let time = millis(desk.random.random_range(200..1000));
        desk.run(&traffic, time);
        cure.into_iter().for_each(|cure| desk.it.cluster.inject(cure).unwrap());
        desk.run(&traffic, millis(1000));
    }
    let jobs = desk.finish();
    assert!(windows_given > 200 && bookings(&jobs).count() > 200, "few bookings have met a window");
    jobs
}

#[test]
fn bookings_in_windows_are_serializable_and_fresh_under_faults() {
    for seed in 0..4 {
        let jobs = run_with_faults(Desk::start(seed), seed);
        assert_serializable(&jobs);
        assert!(stale(&jobs).is_none(), "seed {seed}: {:?}", stale(&jobs));
    }
}

#[test]
fn a_window_without_a_question_is_caught() {
    assert!((0..4).any(|seed| {
        stale(&Mistake::WindowWithoutQuestion.plant(|| run_with_faults(Desk::start(seed), seed))).is_some()
    }));
}

#[test]
fn a_block_that_goes_ahead_of_its_marks_without_a_question_is_caught() {
    assert!((0..4).any(|seed| {
        stale(&Mistake::HeadStartWithoutQuestion.plant(|| run_with_faults(Desk::start(seed), seed))).is_some()
    }));
}

/// A's clock is ahead, behind a link that hides it. C's bookings wait for windows on B, and one in five reads A instead.
#[test]
fn a_window_confirms_only_the_copies_that_it_was_asked_for() {
    let has_stale_booking = || {
        let mut desk = Desk::start(5);
        let wall = EPOCH + desk.it.cluster.now() + millis(300);
        (0..3).for_each(|member| desk.it.cluster.inject(Fault::SetWallClock(desk.node(0, member), wall)).unwrap());
        desk.it.cluster.inject(Fault::SlowSite(desk.node(0, 0).site, millis(300))).unwrap();
        for round in 0..200 {
            desk.add(Job { row: (0, 1), ..Job::default() });
            desk.add(Job { row: (2, 1), partners: Some((1, usize::from(round % 5 > 0))), ..Job::default() });
            desk.run(&Traffic::default(), millis(37));
        }
        stale(&desk.finish()).is_some()
    };
    assert!(!has_stale_booking());
    assert!(Mistake::WindowConfirmsAllCopies.plant(has_stale_booking));
}

const BUSY: &str = "SET tidemark.busy_columns = 'pools.free'";

#[test]
fn bookings_with_a_busy_column_wait_half_as_long_and_stay_serializable() {
    let median = |mut desk: Desk| {
        desk.run(&busy(), millis(2000));
        let jobs = desk.finish();
        assert_serializable(&jobs);
        let mut times = Vec::from_iter(bookings(&jobs).map(|job| job.took));
        times.sort();
        times[times.len() / 2]
    };
    let [whole, narrower] = [Desk::start(6), Desk::start_with(6, BUSY)].map(median);
    assert!(narrower < whole / 2, "{narrower:?} against {whole:?}");
    (0..2).for_each(|seed| assert_serializable(&run_with_faults(Desk::start_with(seed, BUSY), seed)));
}

/// A makes each `change` in turn, and a write at C then reads that row. Returns how often it missed what A had just been answered.
fn misses(lanes: &str, change: impl Fn(u64) -> (String, String)) -> usize {
    let mut it = Sessions::start_on(Mix::quiet(plan_of(&FILE.replace("\"on\"", lanes))), "A", &["A"]);
    let [writer, reader] = ["A", "C"].map(|port| it.open(port, 0));
    it.ask(writer, "ALTER TABLE pools ADD berth integer DEFAULT 0");
    it.ask(reader, "INSERT INTO pools VALUES ('C', 1, 0)");
    it.ask(reader, BUSY);
    let booking = "SELECT free, berth FROM pools WHERE owner = 'A' AND id = 1; UPDATE pools SET free = 1 WHERE owner = 'C' AND id = 1";
    // With these, the late clock stands at its stops.
    (0..8).for_each(|_| it.add_client("C", move |_| Some(format!("{BUSY}; {booking}"))));
    it.pass(millis(1000));
    let has_missed = |&round: &u64| {
        let (assignment, row) = change(round);
        assert_eq!(it.ask(writer, &format!("UPDATE pools SET {assignment} WHERE owner = 'A' AND id = 1")), "UPDATE 1");
        let replies = it.ask(reader, booking);
        assert!(replies.ends_with("UPDATE 1"), "{replies}");
        !replies.contains(&row)
    };
    (1..20).filter(has_missed).count()
}

#[test]
fn a_reader_of_a_busy_column_misses_only_changes_of_that_number_within_its_bounds() {
    for lanes in ["\"on\"", "\"off\""] {
        let count = |round| (format!("free = {round}"), format!("[{round},0]"));
        let sell_out = |round| (format!("free = {}", round % 2), format!("[{},0]", round % 2));
        let replan = |round| (format!("berth = {round}"), format!("[0,{round}]"));
        assert!(misses(lanes, count) > 0, "it has waited for every change");
        assert_eq!([misses(lanes, sell_out), misses(lanes, replan)], [0, 0]);
        assert!(tidemark_sql::Mistake::AwaitNoSellOut.plant(|| misses(lanes, sell_out)) > 0);
    }
}

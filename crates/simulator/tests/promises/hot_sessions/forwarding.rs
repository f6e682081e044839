//! What a forwarded transaction costs in round trips, and what faults and floods do to it and to the owner's own.

use std::time::Duration;

use tidemark_base::NodeId;
use tidemark_simulator::{Fault, Mix, Return, ScriptedSession};

use super::{STEP, Sessions, plan_of};
use crate::cluster::millis;
use crate::retirements::{retire, retirement_from};

const ROUND_TRIP: Duration = Duration::from_millis(100);
/// B has no copy of A's pools.
const NO_COPIES: &str = "settings = { order = ['A', 'B', 'C'] }";
const SCHEMA: &str = "
    CREATE TABLE customers (id serial PRIMARY KEY, name text);
    CREATE TABLE bookings (owner text, id bigserial, PRIMARY KEY (owner, id));
    CREATE FUNCTION book(port text) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN
        UPDATE pools SET free = free + 1 WHERE owner = port AND id = 1;
        IF FOUND THEN INSERT INTO bookings (owner) VALUES (port); END IF;
        RETURN FOUND;
    END $$";
const BOOK: &str = "SELECT book('A')";
const BOOKED: &str = "[t]; SELECT 1";
const ADD: &str = "INSERT INTO customers (name) VALUES ('new')";

fn start(rest: &str) -> Sessions {
    let sites = "sites = { A = 3, B = 3, C = 1 }\nlinks = { A = { B = 100, C = 60 }, B = { C = 60 } }";
    let file = format!("{sites}\naccepts_writes = {{ '*' = ['*'] }}\n{rest}");
    let mut it = Sessions::start_on(Mix::quiet(plan_of(&file)), "A", &["A", "B"]);
    let session = it.open("A", 0);
    assert_eq!(it.ask(session, SCHEMA), "CREATE TABLE; CREATE TABLE; CREATE FUNCTION");
    it.pass(millis(3000));
    it
}

impl Sessions {
    fn leader(&self, site: &str) -> NodeId {
        self.cluster.leader(self.cluster.placement().site_named(site).unwrap()).unwrap()
    }

    fn open_at_follower(&mut self, site: &str) -> ScriptedSession {
        self.open(site, (self.leader(site).member + 1) % 3)
    }

    /// The time that the queries take together. None may fail.
    fn time(&mut self, session: ScriptedSession, queries: &[&str]) -> Duration {
        let began = self.cluster.now();
        for query in queries {
            let replies = self.ask(session, query);
            assert!(!replies.contains('!') && !replies.contains("WARNING"), "{query}: {replies}");
        }
        self.cluster.now() - began - STEP * queries.len() as u32
    }

    /// The median and the longest of such times, at moments that are spread over the sites' rhythms.
    fn times(&mut self, session: ScriptedSession, queries: &[&str]) -> (Duration, Duration) {
        let mut times = Vec::from_iter((0..15).map(|round| {
            self.pass(millis(200 + 7 * round));
            self.time(session, queries)
        }));
        times.sort();
        println!("{queries:?}: {:?}, at most {:?}", times[7], times[14]);
        (times[7], times[14])
    }

    fn booked(&mut self) -> String {
        let session = self.open("A", self.leader("A").member);
        self.ask(session, "SELECT free FROM pools WHERE owner = 'A'")
    }
}

#[test]
fn a_call_takes_one_round_trip_and_a_block_on_held_rows_two_at_most() {
    let below = "copies.pools.A = ['B']\nsettings = { order = ['A', 'B', 'C'], late_tables = ['pools'] }";
    let above = "copies.pools.B = ['A']\nsettings = { order = ['B', 'A', 'C'], late_tables = ['pools'] }";
    for rest in [NO_COPIES, below, above] {
        println!("{rest}");
        let mut it = start(rest);
        let session = it.open_at_follower("B");
        let first = it.time(session, &[ADD]);
        println!("the first: {first:?}; the first call: {:?}", it.time(session, &[BOOK]));
        assert!(first < ROUND_TRIP + millis(20));
        for call in [ADD, BOOK] {
            assert!(it.times(session, &[call]).0 <= ROUND_TRIP + millis(10));
        }
        let (count, miss) = ("SELECT count(*) FROM customers", "UPDATE customers SET name = '' WHERE id = 0");
        assert!(it.times(session, &["BEGIN", count, ADD, ADD, count, ADD, "COMMIT"]).1 < ROUND_TRIP * 3 / 2);
        assert!(it.times(session, &["BEGIN", count, miss, ADD, miss, count, "COMMIT"]).1 < ROUND_TRIP * 5 / 2);
        it.times(session, &[ADD, count]);
        it.times(session, &["BEGIN", BOOK, BOOK, "COMMIT"]);
        assert!(it.times(session, &["SELECT book('B')"]).0 < millis(10));
    }
}

#[test]
fn an_election_at_either_site_and_a_cut_link_are_only_delays() {
    let mut it = start(NO_COPIES);
    let session = it.open_at_follower("B");
    it.time(session, &[BOOK]);
    let nodes = |it: &Sessions, site| Vec::from_iter(it.cluster.placement().nodes(it.leader(site).site));
    let (at_a, at_b) = (nodes(&it, "A"), nodes(&it, "B"));
    let mut count = 1;
    for delay in [0, 20, 48, 51, 53, 80] {
        for kind in 0..3 {
            it.cluster.send_query(session, BOOK).unwrap();
            it.pass(millis(delay));
            let fault = match kind {
                0 => Fault::HandOver(it.leader("A")),
                1 => Fault::HandOver(it.leader("B")),
                _ => Fault::CutLinks([&at_a[..], &at_b].concat(), [&at_a[..], &at_b].concat()),
            };
            match fault {
                Fault::CutLinks(..) => [(&at_a, &at_b), (&at_b, &at_a)]
                    .into_iter()
                    .for_each(|(from, to)| it.cluster.inject(Fault::CutLinks(from.clone(), to.clone())).unwrap()),
                fault => it.cluster.inject(fault).unwrap(),
            }
            assert_eq!(it.await_replies(session), BOOKED, "fault {kind} after {delay} ms");
            assert_eq!(it.ask(session, BOOK), BOOKED, "after fault {kind}");
            count += 2;
            it.cluster.inject(Fault::MendLinks(at_a.clone(), at_b.clone())).unwrap();
            it.cluster.inject(Fault::MendLinks(at_b.clone(), at_a.clone())).unwrap();
            it.pass(millis(7000));
        }
    }
    assert_eq!(it.booked(), format!("[{count}]; SELECT 1"));
}

#[test]
fn a_lost_answer_is_unknown_until_it_is_repeated_and_a_cut_off_owner_refuses_for_good() {
    let mut it = start(NO_COPIES);
    let (session, third) = (it.open_at_follower("B"), it.open("C", 0));
    it.time(session, &[BOOK]);
    let (host, named) = (it.leader("A"), format!("SET tidemark.request_id = 'one'; {BOOK}"));
    let at_b = Vec::from_iter(it.cluster.placement().nodes(it.leader("B").site));
    it.cluster.send_query(session, &named).unwrap();
    it.pass(millis(30));
    it.cluster.inject(Fault::Cut(vec![host], at_b.clone())).unwrap();
    it.pass(millis(60));
    it.cluster.inject(Fault::Crash(host)).unwrap();
    assert_eq!(it.await_replies(session), "SET; !40003");
    it.cluster.inject(Fault::Mend(vec![host], at_b.clone())).unwrap();
    it.cluster.inject(Fault::Start(host, Return::Intact)).unwrap();
    for session in [third, session] {
        assert_eq!(it.ask(session, &named), format!("SET; {BOOKED}"));
    }

    let at_a = Vec::from_iter(it.cluster.placement().nodes(host.site));
    it.cluster.inject(Fault::Cut(at_b.clone(), at_a.clone())).unwrap();
    it.pass(millis(500));
    assert_eq!(it.ask_within(session, BOOK, millis(200)).as_deref(), Some("!55T01"));
    assert_eq!(it.ask_within(session, "SELECT book('B')", millis(20)).as_deref(), Some(BOOKED));
    it.cluster.inject(Fault::Mend(at_b, at_a)).unwrap();
    it.pass(millis(3000));
    assert_eq!(it.booked(), "[2]; SELECT 1");
}

#[test]
fn the_next_read_is_refused_rather_than_miss_the_write() {
    let mut it = start(NO_COPIES);
    let session = it.open_at_follower("B");
    let (at_a, at_b) = ["A", "B"].map(|site| Vec::from_iter(it.cluster.placement().nodes(it.leader(site).site))).into();
    let mut refusals = 0;
    for count in 1..=8 {
        it.time(session, &[ADD]);
        it.cluster.inject(Fault::Cut(Vec::clone(&at_a), Vec::clone(&at_b))).unwrap();
        let replies = it.ask(session, "SELECT count(*) FROM customers");
        assert!(replies == "!55T02" || replies == format!("[{count}]; SELECT 1"), "{replies}");
        refusals += usize::from(replies == "!55T02");
        it.time(session, &["SELECT free FROM pools WHERE owner = 'B'"]);
        it.cluster.inject(Fault::Mend(at_a.clone(), at_b.clone())).unwrap();
        it.pass(millis(3000 + 7 * count));
    }
    println!("{refusals} of 8 were refused");
}

#[test]
fn a_third_sites_stalled_copy_refuses_no_read_after_a_forwarded_write() {
    let mut it = start("copies.pools.C = ['B']\nsettings = { order = ['A', 'C', 'B'] }");
    let (session, at_c) = (it.open_at_follower("B"), it.leader("C"));
    let both = "SELECT count(*) FROM customers, (SELECT count(*) FROM pools WHERE owner = 'C') AS stalled";
    it.cluster.inject(Fault::Crash(at_c)).unwrap();
    it.pass(millis(4000));
    assert_eq!(it.ask(session, ADD), "INSERT 0 1");
    let replies = it.ask(session, both);
    assert!(replies.contains("WARNING") && replies.contains("[0]; SELECT 1"), "{replies}");
    assert_eq!(it.ask(session, "SELECT count(*) FROM customers"), "[1]; SELECT 1");
}

#[test]
fn nor_does_a_group_whose_other_member_is_lost() {
    let sites = "sites = { A = 3, B = 3, C = 1 }\nlinks = { A = { B = 100, C = 60 }, B = { C = 60 } }";
    let rest = "groups.AC = ['A', 'C']\ncopies.pools.AC = ['B']\nsettings = { order = ['A', 'C', 'B'] }";
    let file = format!("{sites}\naccepts_writes = {{ A = ['B'], AC = ['B'] }}\n{rest}");
    let mut it = Sessions::start_on(Mix::quiet(plan_of(&file)), "A", &["A", "AC"]);
    let (session, at_c) = (it.open_at_follower("B"), it.leader("C"));
    it.cluster.inject(Fault::Crash(at_c)).unwrap();
    it.pass(millis(4000));
    assert_eq!(it.ask(session, "UPDATE pools SET free = 1 WHERE owner = 'A'"), "UPDATE 1");
    let replies = it.ask(session, "SELECT free FROM pools WHERE owner = 'AC'");
    assert!(replies.contains("WARNING") && replies.contains("[0]; SELECT 1"), "{replies}");
}

/// Only a cut stalls the copy here, so the owner cannot answer either. But the block must have turned to it.
#[test]
fn a_block_turns_to_the_owner_if_the_copy_has_stalled_short_of_its_connections_last_write() {
    let mut it = start(NO_COPIES);
    let session = it.open_at_follower("B");
    let (at_a, at_b) = ["A", "B"].map(|site| Vec::from_iter(it.cluster.placement().nodes(it.leader(site).site))).into();
    for round in 1..=8 {
        it.time(session, &[ADD]);
        it.cluster.inject(Fault::Cut(Vec::clone(&at_a), Vec::clone(&at_b))).unwrap();
        it.pass(millis(3000));
        let replies = it.ask(session, &format!("BEGIN; {ADD}"));
        assert!(replies.ends_with("INSERT 0 1") || replies.ends_with("!55T01"), "{replies}");
        it.ask(session, "ROLLBACK");
        it.cluster.inject(Fault::Mend(at_a.clone(), at_b.clone())).unwrap();
        it.pass(millis(3000 + 7 * round));
    }
}

#[test]
fn a_block_whose_owner_has_been_removed_meanwhile_is_told_to_retry() {
    let mut it = start(NO_COPIES);
    let (session, at_c, survivor) = (it.open_at_follower("B"), it.leader("C"), it.leader("A").site);
    let insert = "INSERT INTO bookings (owner) VALUES ('C')";
    assert_eq!(it.ask(session, &format!("BEGIN; {insert}")), "BEGIN; INSERT 0 1");
    it.cluster.inject(Fault::Crash(at_c)).unwrap();
    it.pass(millis(3000));
    let retirement = retirement_from(&it.cluster.plan_in_force(survivor), "C", "A");
    retire(&mut it.cluster, &retirement, survivor).unwrap();
    assert_eq!(it.ask(session, "COMMIT"), "!55T02");
    assert_eq!(it.ask(session, insert), "INSERT 0 1");
}

#[test]
fn a_request_whose_id_an_owner_has_used_up_is_not_said_to_have_failed() {
    let mut it = start(&format!("copies.pools.A = ['B']\n{NO_COPIES}"));
    let (at_a, at_b) = (it.open_at_follower("A"), it.open_at_follower("B"));
    let nothing = "INSERT INTO bookings (owner, id) SELECT 'B', 1 FROM pools WHERE owner = 'A' AND free < 0";
    let mut doubts = 0;
    for timeout in (10..500).step_by(30) {
        let id = format!("SET LOCAL tidemark.request_id = 'r{timeout}'");
        it.ask(at_b, &format!("SET statement_timeout = {timeout}"));
        let replies = it.ask(at_b, &format!("{id}; {nothing}"));
        it.pass(millis(500));
        let is_used = it.ask(at_a, &format!("{id}; {ADD}")).contains("!55T06");
        assert!(!(is_used && replies.contains("!57014")), "{timeout} ms: {replies}");
        doubts += usize::from(is_used && replies.contains("!40003"));
    }
    assert!(doubts > 0, "no timeout came between the owner's record and this site's");
}

#[test]
fn an_attempt_that_is_overtaken_by_one_for_another_owner_never_commits() {
    let mut it = start(NO_COPIES);
    let leader = it.leader("B");
    let follower = NodeId { member: (leader.member + 1) % 3, ..leader };
    let (first, second) = (it.open("B", follower.member), it.open("B", leader.member));
    let place = "CREATE FUNCTION place(n int) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO bookings VALUES ((ARRAY['A', 'B', 'C'])[left(current_setting('lock_timeout'), 1)::int], n);
        RETURN 'placed'; END $$";
    assert_eq!(it.ask(first, place), "CREATE FUNCTION");
    it.pass(millis(2000));
    let named = |n: usize| format!("SET LOCAL tidemark.request_id = 'r{n}'; SELECT place({n})");
    let rows = |it: &mut Sessions, n: usize| {
        let has_row = |site: &&str| {
            let session = it.open(site, it.leader(site).member);
            it.ask(session, &format!("SELECT 1 FROM bookings WHERE owner = '{site}' AND id = {n}")).contains("[1]")
        };
        ["A", "B", "C"].into_iter().filter(has_row).count()
    };
    it.ask(first, "SET lock_timeout = '10s'");
    let mut median = |calls: Vec<String>| {
        let mut times = Vec::from_iter(calls.iter().map(|call| it.time(first, &[call])));
        times.sort();
        times[times.len() / 2]
    };
    let without = median(Vec::from_iter((200..215).map(|n| format!("SELECT place({n})"))));
    let with_id = median(Vec::from_iter((100..115).map(named)));
    println!("a call without an id: {without:?}, and with one: {with_id:?}");
    assert!(with_id <= without + millis(10), "its referral costs one commit at its own site");

    // The first attempt's node is paused at each moment of its way, so that it may reach A after the second has committed elsewhere.
    for (n, (steps, owner)) in (0..25).chain([150, 300]).flat_map(|it| [(it, 2), (it, 3)]).enumerate() {
        it.ask(second, &format!("SET lock_timeout = '{owner}0s'"));
        it.cluster.send_query(first, &named(n)).unwrap();
        it.pass(STEP * steps);
        it.cluster.inject(Fault::Pause(follower)).unwrap();
        it.cluster.send_query(second, &named(n)).unwrap();
        it.pass(millis(250));
        it.cluster.inject(Fault::Resume(follower)).unwrap();
        let replies = [first, second].map(|session| it.await_replies(session));
        it.pass(millis(300));
        assert_eq!(it.ask(second, &named(n)), "SET; [placed]; SELECT 1", "after {replies:?}");
        assert_eq!(rows(&mut it, n), 1, "{steps} steps: {replies:?}");
    }
}

#[test]
fn a_flood_of_forwarded_writes_leaves_the_owner_room_for_its_own() {
    let mut mix = Mix::quiet(plan_of("sites = { A = 3, B = 1 }\nlinks.A.B = 20\naccepts_writes.A = ['B']"));
    // All of the flood would fit at the gateway many times over with the usual bound.
    mix.tuning.limits.requests_max = 300;
    let mut it = Sessions::start_on(mix, "A", &["A"]);
    let own = it.open("A", it.leader("A").member);
    for member in 0..280 {
        let insert =
            format!("INSERT INTO pools VALUES ('A', {}, 0) ON CONFLICT (owner, id) DO UPDATE SET free = 1", member + 2);
        it.add_client("B", move |_| Some(insert.clone()));
    }
    it.pass(millis(100));
    let hosted = |it: &Sessions| it.cluster.status(it.leader("A")).unwrap().forwarding.hosted["B"];
    let before = hosted(&it);
    for _ in 0..50 {
        assert!(it.time(own, &["UPDATE pools SET free = free + 1 WHERE owner = 'A' AND id = 1"]) < millis(15));
        assert!(it.cluster.status(it.leader("A")).unwrap().requests_open <= 256);
    }
    assert!(hosted(&it) > before + 500, "the flood goes on too");
}

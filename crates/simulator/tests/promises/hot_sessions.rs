//! Real sessions on rows that many want at once. Leases and places last milliseconds, so only simulated time can show that
//! they work every time. `tidemark/tests/hot_rows.rs` sends the same to real processes, and excuses what was too slow.

use std::time::Duration;

use tidemark_base::{NodeId, Plan, Stage};
use tidemark_plan::{Cluster, Effort, plan_with};
use tidemark_simulator::{Fault, Mix, ScriptedSession, Simulation};

use crate::cluster::{millis, start_with};

mod counters;
mod crowds;
mod forwarding;
mod handovers;
mod receipts;
mod windows;

const ONE_SITE: &str = "sites = { A = 1 }";
const TWO_IN_A_GROUP: &str = r#"
sites = { A = 1, B = 1 }
links = { A = { B = 20 } }
groups = { BOTH = ["A", "B"] }
settings = { order = ["A", "B"] }
"#;
/// A second lane or a standing fence would hide a wait for the other site.
const FAR_APART: &str = r#"
sites = { A = 1, B = 3 }
links = { A = { B = 200 } }
groups = { BOTH = ["A", "B"] }
copies = { pools = { B = ["A"] } }
settings = { order = ["A", "B"], lanes = "off", fences = "own" }
"#;
/// The time that a client takes to send its next query.
const STEP: Duration = Duration::from_micros(200);

/// Gives a client's next query, if it has one, from the replies to its last.
type Client = Box<dyn FnMut(&str) -> Option<String>>;

struct Sessions {
    cluster: Simulation,
    /// These go on whenever time passes.
    others: Vec<(ScriptedSession, Client)>,
}

impl Sessions {
    /// Each of the `owners` gets a row, which `site` writes.
    fn start(file: &str, site: &str, owners: &[&str]) -> Self {
        Self::start_on(Mix::quiet(plan_of(file)), site, owners)
    }

    fn start_on(mix: Mix, site: &str, owners: &[&str]) -> Self {
        let mut it = Self { cluster: start_with(mix.with_scripted_sql()).unwrap(), others: Vec::new() };
        let session = it.open(site, 0);
        let schema = "CREATE TABLE pools (owner text, id integer, free integer, PRIMARY KEY (owner, id))";
        assert_eq!(it.ask(session, schema), "CREATE TABLE");
        for owner in owners {
            assert_eq!(it.ask(session, &format!("INSERT INTO pools VALUES ('{owner}', 1, 0)")), "INSERT 0 1");
        }
        it.pass(millis(1000));
        it
    }

    fn open(&mut self, site: &str, member: u8) -> ScriptedSession {
        self.cluster.open_session(NodeId { site: self.cluster.placement().site_named(site).unwrap(), member })
    }

    fn add_client(&mut self, site: &str, mut client: impl FnMut(&str) -> Option<String> + 'static) {
        let session = self.open(site, 0);
        self.cluster.send_query(session, &client("").unwrap()).unwrap();
        self.others.push((session, Box::new(client)));
    }

    fn keep_changing(&mut self, site: &str, owner: &'static str) {
        self.add_client(site, move |_| Some(add_one(owner)));
    }

    fn pass(&mut self, time: Duration) {
        for _ in 0..time.as_micros() / STEP.as_micros() {
            self.cluster.run_for(STEP).unwrap();
            self.others.retain_mut(|(session, client)| {
                let Some(replies) = self.cluster.replies(*session) else { return true };
                client(&replies).map(|query| self.cluster.send_query(*session, &query).unwrap()).is_some()
            });
        }
    }

    fn pass_until(&mut self, is_done: impl Fn(&Self) -> bool) {
        let deadline = self.cluster.now() + millis(20_000);
        while !is_done(self) {
            assert!(self.cluster.now() < deadline, "a query has not been answered");
            self.pass(STEP);
        }
    }

    fn await_replies(&mut self, session: ScriptedSession) -> String {
        self.pass_until(|it| it.cluster.replies(session).is_some());
        self.pass(STEP);
        self.cluster.replies(session).unwrap()
    }

    fn ask_within(&mut self, session: ScriptedSession, query: &str, time: Duration) -> Option<String> {
        self.cluster.send_query(session, query).unwrap();
        self.pass(time);
        self.cluster.replies(session)
    }

    fn ask(&mut self, session: ScriptedSession, query: &str) -> String {
        self.cluster.send_query(session, query).unwrap();
        self.await_replies(session)
    }
}

fn plan_of(file: &str) -> Plan {
    plan_with(&Cluster::parse(file).unwrap(), Effort::Low).plan
}

fn row(owner: &str) -> String {
    format!("WHERE owner = '{owner}' AND id = 1")
}

fn add_one(owner: &str) -> String {
    format!("UPDATE pools SET free = free + 1 {} RETURNING free", row(owner))
}

/// The only value among some replies.
fn value(replies: &str) -> u64 {
    replies.split(['[', ']']).nth(1).and_then(|value| value.parse().ok()).unwrap_or_else(|| panic!("{replies}"))
}

#[test]
fn clients_that_select_for_update_take_turns() {
    let mut it = Sessions::start(ONE_SITE, "A", &["A"]);
    for _ in 0..8 {
        let mut turns = 0..25;
        it.add_client("A", move |replies| match replies {
            "" | "COMMIT" => turns.next().map(|_| format!("BEGIN; SELECT free FROM pools {} FOR UPDATE", row("A"))),
            "UPDATE 1" => Some("COMMIT".into()),
            locked => Some(format!("UPDATE pools SET free = {} {}", value(locked) + 1, row("A"))),
        });
    }
    it.pass_until(|it| it.others.is_empty());
    let session = it.open("A", 0);
    assert_eq!(value(&it.ask(session, "SELECT free FROM pools")), 200);
}

/// Both sites keep changing a group's row, and B its own too. A block at B reads both, and writes back what it has computed.
#[test]
fn the_retry_of_a_block_wins_however_hot_its_rows_are() {
    let mut it = Sessions::start(TWO_IN_A_GROUP, "B", &["BOTH", "B"]);
    for (site, owner) in [("A", "BOTH"), ("B", "BOTH"), ("B", "B"), ("B", "B")] {
        it.keep_changing(site, owner);
    }
    let session = it.open("B", 0);
    // Each block has a first statement of its own, or the node would soon spare them their first tries.
    let mut commits = |block: u32| {
        it.ask(session, &format!("BEGIN; SELECT free, {block} FROM pools {}", row("B")));
        it.ask(session, &format!("SELECT free FROM pools {}", row("BOTH")));
        // Without a lease, a block that is this slow nearly always loses.
        it.pass(millis(25));
        it.ask(session, &format!("UPDATE pools SET free = 0 {}", row("B")));
        it.ask(session, "COMMIT") == "COMMIT"
    };
    let mut retries = Vec::new();
    for block in 0..8 {
        if !commits(block) {
            retries.push(commits(block));
        }
    }
    assert!(retries.len() >= 5 && !retries.contains(&false), "{retries:?}");
}

/// A pool gives each try another connection, and the node recognises the block all the same.
#[test]
fn a_block_that_keeps_losing_is_spared_its_first_try() {
    let mut it = Sessions::start(ONE_SITE, "A", &["A"]);
    it.keep_changing("A", "A");
    let tries = [(); 12].map(|()| {
        let session = it.open("A", 0);
        it.ask(session, &format!("BEGIN; SELECT free FROM pools {}", row("A")));
        it.pass(millis(50));
        it.ask(session, &format!("UPDATE pools SET free = 0 {}", row("A")));
        it.ask(session, "COMMIT") == "COMMIT"
    });
    assert!(!tries[0] && tries.iter().filter(|&&has_won| has_won).count() >= 8, "{tries:?}");
}

/// A is first in the order, so whatever B has read is out of date by the time that B may write.
#[test]
fn the_retry_of_a_compare_and_set_wins_at_the_lower_site() {
    let mut it = Sessions::start(TWO_IN_A_GROUP, "B", &["BOTH"]);
    it.keep_changing("A", "BOTH");
    let session = it.open("B", 0);
    let tries = [(); 40].map(|()| {
        let version = value(&it.ask(session, &format!("SELECT _version FROM pools {}", row("BOTH"))));
        it.ask(session, &format!("UPDATE pools SET free = 0 {} AND _version = {version}", row("BOTH"))) == "UPDATE 1"
    });
    assert!(tries.contains(&false) && !tries.windows(2).any(|two| two == [false; 2]), "{tries:?}");
}

#[test]
fn a_block_sees_the_change_to_a_groups_row_that_was_acknowledged_before_it_began() {
    let mut it = Sessions::start(FAR_APART, "A", &["BOTH"]);
    for (length, sites) in (1..).zip([["A", "B"], ["A", "B"], ["B", "A"], ["B", "A"]]) {
        // A connection that has been used starts from its own last position, or counts as a retry and gets a lease.
        let [writer, block] = sites.map(|site| it.open(site, 0));
        it.pass(millis(200));
        let written = value(&it.ask(writer, &add_one("BOTH")));
        // Each block has a first statement of its own, so that the node learns nothing from the earlier ones.
        let first = format!("BEGIN; SELECT free /* {} */ FROM pools {}", "x".repeat(length), row("BOTH"));
        assert_eq!(value(&it.ask(block, &first)), written, "{sites:?}");
        it.ask(block, &add_one("BOTH"));
        assert_eq!(it.ask(block, "COMMIT"), "COMMIT");
    }
}

#[test]
fn a_free_row_is_locked_without_waiting_and_a_block_at_another_node_queues_behind() {
    let mut it = Sessions::start(FAR_APART, "B", &["B"]);
    let [first, second] = [0, 1].map(|member| it.open("B", member));
    // A place from the leader would come with a fence from A, which takes a round trip.
    let lock = format!("SELECT free FROM pools {} FOR UPDATE", row("B"));
    assert_eq!(value(&it.ask(first, &format!("BEGIN; SET LOCAL statement_timeout = 100; {lock}"))), 0);
    it.ask(first, &format!("SET LOCAL statement_timeout = 0; UPDATE pools SET free = 7 {}", row("B")));
    it.pass(millis(50));
    it.cluster.send_query(second, &format!("BEGIN; {lock}")).unwrap();
    assert_eq!(it.ask(first, "COMMIT"), "COMMIT");
    assert_eq!(value(&it.await_replies(second)), 7);
}

/// The entries that its COMMIT adds to the index are not those of the try before, and need a fence at A like the row.
#[test]
fn the_third_try_of_a_block_wins_though_it_changes_an_indexed_column() {
    let mut it = Sessions::start(&FAR_APART.replace("200", "40"), "B", &["BOTH"]);
    let session = it.open("B", 0);
    assert_eq!(it.ask(session, "CREATE INDEX ON pools (free)"), "CREATE INDEX");
    it.keep_changing("A", "BOTH");
    it.pass(millis(500));
    for block in 0..8 {
        let mut commits = || {
            let free = value(&it.ask(session, &format!("BEGIN; SELECT free /* {block} */ FROM pools {}", row("BOTH"))));
            it.ask(session, &format!("UPDATE pools SET free = {} {}", free + 1, row("BOTH")));
            it.ask(session, "COMMIT") == "COMMIT"
        };
        assert!((0..3).any(|_| commits()), "block {block} has lost three times");
    }
}

/// Its first two tries lose at the `FOR UPDATE`, so no rehearsal has made an entry in the index.
#[test]
fn the_third_try_wins_though_no_earlier_one_came_to_its_indexed_write() {
    let mut it = Sessions::start(&FAR_APART.replace("200", "40"), "B", &["BOTH", "B"]);
    let session = it.open("B", 0);
    assert_eq!(it.ask(session, "CREATE INDEX ON pools (free)"), "CREATE INDEX");
    it.keep_changing("A", "BOTH");
    it.keep_changing("B", "B");
    it.pass(millis(500));
    let mut staged = 0;
    for block in 0..8 {
        let mut reached = Vec::new();
        let mut commits = |attempt: u64| {
            it.ask(session, &format!("BEGIN; SELECT free /* {block} */ FROM pools {}", row("BOTH")));
            // The second try loses since it locks another row than the first.
            let owner = if attempt == 0 { "BOTH" } else { "B" };
            let locked = it.ask(session, &format!("SELECT free FROM pools {} FOR UPDATE", row(owner)));
            // It would go on to its COMMIT, but a write that finds no row is never answered from an old view.
            let missed = it.ask(session, "DELETE FROM pools WHERE owner = 'B' AND id = 99");
            reached.push(!(locked + &missed).contains("40001"));
            it.ask(session, &add_one("B"));
            it.ask(session, "COMMIT") == "COMMIT"
        };
        assert!((0..3).any(&mut commits), "block {block} has lost three times: {reached:?}");
        staged += usize::from(reached == [false, false, true]);
    }
    assert!(staged > 0, "no block has lost twice before its write");
}

/// Each try comes to one more row that others keep changing, and by then its first answer has changed.
#[test]
fn a_second_try_that_has_outlasted_its_lease_goes_on_to_its_commit() {
    let mut it = Sessions::start(&FAR_APART.replace("200", "40"), "B", &["BOTH", "B"]);
    let [session, rival] = [0, 1].map(|member| it.open("B", member));
    assert_eq!(it.ask(rival, "INSERT INTO pools VALUES ('B', 2, 0)"), "INSERT 0 1");
    let losses = [1, 2].map(|last| {
        it.ask(session, "BEGIN; SELECT sum(free) FROM pools WHERE owner = 'B'");
        let lock = |id| format!("SELECT free FROM pools WHERE owner = 'B' AND id = {id} FOR UPDATE");
        (1..last).for_each(|id| assert!(!it.ask(session, &lock(id)).contains('!')));
        it.pass(millis(150));
        assert_eq!(it.ask(rival, "UPDATE pools SET free = free + 1 WHERE owner = 'B'"), "UPDATE 2");
        it.pass(millis(20));
        [lock(last), add_one("BOTH"), "COMMIT".into()].map(|query| it.ask(session, &query).contains("40001"))
    });
    assert_eq!(losses, [[true, false, false], [false, false, true]]);
}

/// The second block may queue for less time than the last try's lease may last, as one that has queued for long may.
#[test]
fn a_last_try_is_not_overtaken_by_a_retry_that_cannot_wait_for_all_its_lease() {
    let mut mix = Mix::quiet(plan_of(ONE_SITE));
    mix.tuning.leases.queue_max = millis(150);
    let mut it = Sessions::start_on(mix, "A", &["A"]);
    let [first, second, spoiler] = [(); 3].map(|()| it.open("A", 0));
    let (read, write) = (format!("BEGIN; SELECT free FROM pools {}", row("A")), add_one("A"));
    // The first writes another row than it reads, so that the two do not meet in one row's queue.
    it.ask(spoiler, "INSERT INTO pools VALUES ('A', 2, 0)");
    let write_other = write.replace("id = 1", "id = 2");
    for sessions in [&[first][..], &[first, second]] {
        sessions.iter().for_each(|&session| drop(it.ask(session, &read)));
        it.ask(spoiler, &write);
        for (&session, write) in sessions.iter().zip([&write_other, &write]) {
            let replies = [it.ask(session, write), it.ask(session, "COMMIT")];
            assert!(replies.contains(&"!40001".into()), "{replies:?}");
        }
    }
    it.ask(first, &read);
    it.cluster.send_query(second, &read).unwrap();
    let mut rest = [write.clone(), "COMMIT".into()].into_iter();
    it.others.push((second, Box::new(move |_| rest.next())));
    it.pass(millis(30));
    it.ask(first, &write_other);
    assert_eq!(it.ask(first, "COMMIT"), "COMMIT");
}

/// The same in the other order: it is the last try that asks second.
#[test]
fn a_last_try_waits_for_all_the_lease_of_a_retry_that_would_spoil_it() {
    let mut mix = Mix::quiet(plan_of(ONE_SITE));
    mix.tuning.leases.queue_max = millis(40);
    let mut it = Sessions::start_on(mix, "A", &["A"]);
    let [first, second, spoiler] = [(); 3].map(|()| it.open("A", 0));
    let (read, write) = (format!("BEGIN; SELECT free FROM pools {}", row("A")), add_one("A"));
    it.ask(spoiler, "INSERT INTO pools VALUES ('A', 2, 0)");
    let write_other = write.replace("id = 1", "id = 2");
    for sessions in [&[first][..], &[first, second]] {
        sessions.iter().for_each(|&session| drop(it.ask(session, &read)));
        it.ask(spoiler, &write);
        for (&session, write) in sessions.iter().zip([&write_other, &write]) {
            let replies = [it.ask(session, write), it.ask(session, "COMMIT")];
            assert!(replies.contains(&"!40001".into()), "{replies:?}");
        }
    }
    it.ask(second, &read);
    it.cluster.send_query(first, &read).unwrap();
    it.pass(millis(10));
    it.ask(second, &write);
    assert_eq!(it.ask(second, "COMMIT"), "COMMIT");
    it.await_replies(first);
    it.ask(first, &write_other);
    assert_eq!(it.ask(first, "COMMIT"), "COMMIT");
}

/// The second block has its lease for row 3, and then writes the row that the first has read. It may be a last try itself, or
/// its COMMIT may be so large that it gets the site to itself.
#[test]
fn a_last_try_is_not_overtaken_by_a_retry_that_writes_another_row_than_before() {
    for (losses, rows) in [(1, 0), (2, 0), (1, 30)] {
        let mut mix = Mix::quiet(plan_of(ONE_SITE));
        mix.tuning.sizes.piece_bytes = 1000;
        let mut it = Sessions::start_on(mix, "A", &["A"]);
        let [first, second, spoiler] = [(); 3].map(|()| it.open("A", 0));
        it.ask(spoiler, "INSERT INTO pools VALUES ('A', 2, 0), ('A', 3, 0)");
        let on = |id: u8, query: &str| query.replace("id = 1", &format!("id = {id}"));
        let (read, write) = (format!("BEGIN; SELECT free FROM pools {}", row("A")), add_one("A"));
        let mut lose = |session, read_id, written_id| {
            it.ask(session, &on(read_id, &read));
            it.cluster.send_query(spoiler, &on(read_id, &write)).unwrap();
            it.await_replies(spoiler);
            let replies = [it.ask(session, &on(written_id, &write)), it.ask(session, "COMMIT")];
            assert!(replies.contains(&"!40001".into()), "{replies:?}");
        };
        (0..2).for_each(|_| lose(first, 1, 2));
        (0..losses).for_each(|_| lose(second, 3, 3));
        it.ask(first, &read);
        it.ask(second, &on(3, &read));
        it.ask(second, &format!("{write}; INSERT INTO pools SELECT 'A', 9 + i, 0 FROM generate_series(1, {rows}) i"));
        it.cluster.send_query(second, "COMMIT").unwrap();
        it.pass(millis(80));
        it.ask(first, &on(2, &write));
        assert_eq!(it.ask(first, "COMMIT"), "COMMIT", "beside try {} with {rows} more rows", losses + 1);
        assert_eq!(it.await_replies(second), "COMMIT");
    }
}

#[test]
fn a_last_try_is_not_overtaken_by_a_writer_whose_timeout_is_shorter_than_a_lease() {
    let mut it = Sessions::start(ONE_SITE, "A", &["A"]);
    let [block, hasty] = [(); 2].map(|()| it.open("A", 0));
    let (read, write) = (format!("BEGIN; SELECT free FROM pools {}", row("A")), add_one("A"));
    it.ask(hasty, "SET statement_timeout = 80");
    let mut outcomes = Vec::new();
    while outcomes.len() < 3 && outcomes.last() != Some(&"COMMIT".to_owned()) {
        it.ask(block, &read);
        it.cluster.send_query(hasty, &write).unwrap();
        it.pass(millis(30));
        it.ask(block, &write);
        outcomes.push(it.ask(block, "COMMIT"));
        assert!(it.await_replies(hasty).ends_with("UPDATE 1"));
    }
    assert_eq!(outcomes.last().unwrap(), "COMMIT", "{outcomes:?}");
}

/// The writer has less time to wait than a lease may last, as one has that has waited for the site or for a fence.
#[test]
fn a_last_try_is_not_overtaken_by_a_writer_that_has_used_up_most_of_its_time() {
    let mut mix = Mix::quiet(plan_of(ONE_SITE));
    mix.tuning.timeouts.wait_max = millis(90);
    let mut it = Sessions::start_on(mix, "A", &["A"]);
    let [block, writer] = [(); 2].map(|()| it.open("A", 0));
    let (read, write) = (format!("BEGIN; SELECT free FROM pools {}", row("A")), add_one("A"));
    let tries = [30, 30, 150].map(|pause| {
        it.ask(block, &read);
        it.cluster.send_query(writer, &write).unwrap();
        it.pass(millis(pause));
        it.ask(block, &write);
        let has_won = it.ask(block, "COMMIT") == "COMMIT";
        assert!(it.await_replies(writer).ends_with("UPDATE 1"));
        has_won
    });
    assert!(tries.contains(&true));
}

#[test]
fn a_writer_that_is_too_large_for_one_log_entry_gives_way_to_a_lease() {
    let mut mix = Mix::quiet(plan_of(ONE_SITE));
    mix.tuning.sizes.piece_bytes = 500;
    let mut it = Sessions::start_on(mix, "A", &["A"]);
    let rows = "INSERT INTO pools SELECT 'A', i, 0 FROM generate_series(2, 12) i ON CONFLICT (owner, id) DO UPDATE SET free = 1";
    it.add_client("A", move |_| Some(format!("{}; {rows}", add_one("A"))));
    let session = it.open("A", 0);
    let tries = [(); 3].map(|()| {
        it.ask(session, &format!("BEGIN; SELECT free FROM pools {}", row("A")));
        it.pass(millis(50));
        it.ask(session, &format!("UPDATE pools SET free = 0 {}", row("A")));
        it.ask(session, "COMMIT") == "COMMIT"
    });
    assert!(!tries[0] && tries.contains(&true), "{tries:?}");
}

/// A gains a report copy while blocks are open there, so each COMMIT runs its query again. The new copy has stalled by then.
#[test]
fn a_commit_that_goes_back_behind_its_connections_last_position_warns() {
    let file = r#"
sites = { A = 1, B = 1 }
links = { A = { B = 200 } }
copies = { pools = { A = ["B"] } }
settings = { order = ["A", "B"], lanes = "off" }
"#;
    let mut it = Sessions::start(file, "A", &["A"]);
    let [a, b] = ["A", "B"].map(|site| NodeId { site: it.cluster.placement().site_named(site).unwrap(), member: 0 });
    let new = plan_of(&format!(r#"{file}report_copies = {{ pools = {{ B = ["A"] }} }}"#));
    let switched = Some((it.cluster.change_plan(a.site, &new), Stage::Switch));
    let position = |replies: String| replies.split(['[', ']']).nth(1).unwrap().to_owned();
    let mut blocks = Vec::new();
    while it.cluster.stage_at(a.site) < switched {
        let session = it.open("A", 0);
        it.ask(session, "SELECT count(*) FROM pools");
        let last = position(it.ask(session, "SHOW tidemark.position"));
        assert_eq!(it.ask(session, "BEGIN; SELECT count(*) FROM pools"), "BEGIN; [1]; SELECT 1");
        blocks.push((session, last));
        it.pass(millis(10));
    }
    it.cluster.inject(Fault::Cut(vec![b], vec![a])).unwrap();
    it.pass(millis(1200));
    let mut gone_back = 0;
    for (session, last) in blocks {
        let replies = it.ask(session, "COMMIT");
        if replies.ends_with("COMMIT") && position(it.ask(session, "SHOW tidemark.position")) < last {
            assert_eq!(replies, "WARNING; COMMIT");
            gone_back += 1;
        }
    }
    assert!(gone_back > 0, "no COMMIT went back");
}

/// Last tries at both sites fence the whole index. None may wait for another for good, or lose an update.
#[test]
fn blocks_at_two_sites_that_change_one_index_all_get_through() {
    for lanes in ["off", "on"] {
        let file = FAR_APART.replace("200", "40").replace("\"off\"", &format!("{lanes:?}"));
        let mut it = Sessions::start(&file, "B", &["BOTH"]);
        let session = it.open("B", 0);
        assert_eq!(it.ask(session, "CREATE INDEX ON pools (free)"), "CREATE INDEX");
        for site in ["A", "B"].repeat(3) {
            let mut commits = 0;
            it.add_client(site, move |replies| match replies {
                "" | "COMMIT" | "!40001" => {
                    commits += u32::from(replies == "COMMIT");
                    (commits < 5).then(|| "BEGIN; SELECT free FROM pools WHERE owner = 'BOTH' AND free >= 0".into())
                }
                "UPDATE 1" => Some("COMMIT".into()),
                read => Some(format!("UPDATE pools SET free = {} {}", value(read) + 1, row("BOTH"))),
            });
        }
        it.pass_until(|it| it.others.is_empty());
        assert_eq!(value(&it.ask(session, &add_one("BOTH"))), 31);
    }
}

#[test]
fn a_block_wins_its_last_try_although_a_reseed_begins_meanwhile() {
    let file = r#"
sites = { A = 1, B = 1 }
links = { A = { B = 100 } }
copies = { pools = { A = ["B"] } }
settings = { order = ["A", "B"] }
"#;
    let loses_three_times = |stream_bytes_max: Option<_>| {
        let mut mix = Mix::quiet(plan_of(file));
        mix.tuning.sizes.stream_bytes_max = stream_bytes_max.unwrap_or(mix.tuning.sizes.stream_bytes_max);
        // B is always behind, and the stream is trimmed often.
        (mix.tuning.sizes.in_flight_bytes_max, mix.tuning.upkeep.window) = (300, millis(400));
        let mut it = Sessions::start_on(mix, "A", &["A"]);
        it.keep_changing("A", "A");
        let session = it.open("A", 0);
        (0..100).any(|block| {
            (0..3).all(|_| {
                it.ask(session, &format!("BEGIN; SELECT free, {block} FROM pools {}", row("A")));
                it.pass(millis(200 + block % 8 * 10));
                it.ask(session, &format!("UPDATE pools SET free = 0 {}", row("A")));
                it.ask(session, "COMMIT") == "!40001"
            })
        })
    };
    assert!(!loses_three_times(None));
    assert!(!loses_three_times(Some(300)));
}

/// The second try cannot have its turn, since another block has the row. It then loses at a read, before it has written anything.
#[test]
fn a_retry_that_was_refused_its_turn_asks_for_a_lease_again() {
    let mut mix = Mix::quiet(plan_of(ONE_SITE));
    mix.tuning.leases.queue_max = millis(10);
    let mut it = Sessions::start_on(mix, "A", &["A"]);
    let [block, rival, spoiler] = [(); 3].map(|()| it.open("A", 0));
    let (read, write) = (format!("BEGIN; SELECT free FROM pools {}", row("A")), add_one("A"));
    let fresh_read = "SET LOCAL tidemark.max_lag = 0; SELECT free FROM pools";
    let tries = [false, true, false].map(|has_rival| {
        if has_rival {
            it.ask(rival, &format!("{read} FOR UPDATE"));
        }
        it.ask(block, &read);
        it.ask(rival, "ROLLBACK");
        it.cluster.send_query(spoiler, &write).unwrap();
        it.pass(millis(50));
        let replies =
            [if has_rival { fresh_read } else { "SELECT 1" }, &write, "COMMIT"].map(|query| it.ask(block, query));
        it.await_replies(spoiler);
        replies
    });
    assert!(tries[1][0] == "SET; !40001" && tries[2][2] == "COMMIT", "{tries:?}");
}

/// Without an assurance from B, a writer that reads B's rows waits until the clock has reached its beginning. A lease stops that clock.
#[test]
fn a_retry_that_has_no_assurance_from_a_writer_keeps_its_lease_through_its_commit() {
    let mut it = Sessions::start(FAR_APART, "A", &["A"]);
    let far = it.cluster.placement().site_named("B").unwrap();
    for node in it.cluster.placement().nodes(far) {
        it.cluster.inject(Fault::Pause(node)).unwrap();
    }
    it.pass(millis(3000));
    it.keep_changing("A", "A");
    let session = it.open("A", 0);
    let tries = [(); 2].map(|()| {
        it.ask(session, &format!("BEGIN; SELECT free FROM pools {}", row("B")));
        it.ask(session, &add_one("A"));
        it.pass(millis(25));
        it.ask(session, "COMMIT")
    });
    assert_eq!(tries, ["!40001", "COMMIT"]);
}

/// A's eager copy needs no word from B while the row has no fence. B asks for one during the retry, which starts above the lease's tick.
#[test]
fn a_fence_that_comes_during_a_retrys_lease_does_not_cost_it_its_try() {
    let file = FAR_APART.replace("fences =", "late_tables = [\"pools\"], fences =");
    let mut it = Sessions::start(&file, "A", &["A"]);
    let (block, rival, partner) = (it.open("A", 0), it.open("A", 0), it.open("B", 0));
    assert_eq!(it.ask(partner, "INSERT INTO pools VALUES ('B', 1, 0)"), "INSERT 0 1");
    it.pass(millis(3000));
    let begin = format!("BEGIN; SELECT free FROM pools {}; {}", row("B"), add_one("A"));
    it.ask(block, &begin);
    it.ask(rival, &add_one("A"));
    assert_eq!(it.ask(block, "COMMIT"), "!40001");
    assert_eq!(it.ask_within(partner, &add_one("B"), millis(90)), None);
    assert!(it.ask_within(block, &begin, millis(30)).is_some());
    assert_eq!(it.ask_within(rival, &add_one("A"), millis(5)), None);
    assert_eq!(it.ask(block, "COMMIT"), "COMMIT");
}

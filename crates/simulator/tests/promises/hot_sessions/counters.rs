//! What `tidemark.counters` shows, writes and refuses, with another session changing the numbers between a block's statements.

use super::*;

const SAILINGS: &str = "CREATE TABLE sailings (port text, voyage integer, ship text, free integer CHECK (free >= 0), \
     PRIMARY KEY (port, voyage))";
const FIRST: &str = "WHERE port = 'A' AND voyage = 1";
const PARTNERS: &str = r#"
sites = { A = 1, B = 1 }
links = { A = { B = 200 } }
groups = { BOTH = ["A", "B"] }
copies = { sailings = { A = ["B"], B = ["A"] } }
settings = { lanes = "on", late_tables = ["sailings"] }
"#;

/// One session that names `sailings.free`, and another that does not.
struct Desk {
    it: Sessions,
    own: ScriptedSession,
    other: ScriptedSession,
}

impl Desk {
    /// Voyages 1 and 2 have room for 50.
    fn start() -> Self {
        Self::with(ONE_SITE, SAILINGS)
    }

    fn with(file: &str, table: &str) -> Self {
        let mut it = Sessions::start(file, "A", &[]);
        let (own, other) = (it.open("A", 0), it.open("A", 0));
        let mut desk = Self { it, own, other };
        desk.other(table);
        desk.other("INSERT INTO sailings VALUES ('A', 1, 'Kestrel', 50), ('A', 2, 'Petrel', 50)");
        desk.check("SET tidemark.counters = 'sailings.free'", "SET");
        desk
    }

    /// A `#` stands for the first voyage's row.
    #[track_caller]
    fn check(&mut self, query: &str, replies: &str) {
        assert_eq!(self.it.ask(self.own, &query.replace('#', FIRST)), replies, "{query}");
    }

    #[track_caller]
    fn other(&mut self, query: &str) {
        let replies = self.it.ask(self.other, &query.replace('#', FIRST));
        assert!(!replies.contains('!'), "{query}: {replies}");
    }

    /// Its block is shown one number, and another session then sets the next.
    #[track_caller]
    fn show_then_set(&mut self, shown: &str, next: &str) {
        self.other(&format!("UPDATE sailings SET free = {shown} #"));
        self.it.ask(self.own, "ROLLBACK");
        self.check("BEGIN; SELECT free FROM sailings #", &format!("BEGIN; [{shown}]; SELECT 1"));
        self.other(&format!("UPDATE sailings SET free = {next} #"));
    }

    /// What the first voyage has after `writes`, or None if they get `40001`. It is the same whether they come before COMMIT or with it.
    #[track_caller]
    fn outcome(&mut self, shown: &str, truth: &str, writes: &str) -> Option<String> {
        let [apart, together] =
            [vec![writes.to_owned(), "COMMIT".into()], vec![format!("{writes}; COMMIT")]].map(|all| {
                self.show_then_set(shown, truth);
                let replies = String::from_iter(all.iter().map(|it| self.it.ask(self.own, &it.replace('#', FIRST))));
                let stored = self.stored();
                assert!(!replies.contains('!') || replies.contains("!40001") && stored == truth, "{writes}: {replies}");
                (!replies.contains('!')).then_some(stored)
            });
        assert_eq!(apart, together, "{writes}");
        apart
    }

    fn written_back(&mut self, shown: &str, truth: &str, written: &str) -> Option<String> {
        self.outcome(shown, truth, &format!("UPDATE sailings SET free = {written} #"))
    }

    fn stored(&mut self) -> String {
        let replies = self.it.ask(self.other, &format!("SELECT coalesce(free::text, 'NULL') FROM sailings {FIRST}"));
        replies.split(['[', ']']).nth(1).unwrap_or("no row").to_owned()
    }
}

fn stores(number: &str) -> Option<String> {
    Some(number.to_owned())
}

#[test]
fn a_value_that_is_written_back_counts_as_a_difference_however_it_is_sent() {
    let mut desk = Desk::start();
    for writes in [
        "UPDATE sailings SET ship = 'Kestrel', free = 49 #",
        "UPDATE sailings SET free = free - 1 #",
        "UPDATE sailings SET free = coalesce(49, free) # AND free > 0",
        "UPDATE sailings SET free = (SELECT free - 1 FROM sailings #) #",
        "UPDATE sailings SET free = 45 #; UPDATE sailings SET free = 49 #",
        "UPDATE sailings SET ship = 'Gannet' #; UPDATE sailings SET free = 49 #",
        "UPDATE sailings SET free = v FROM (VALUES (1, 49)) AS given (id, v) WHERE port = 'A' AND voyage = id",
        "INSERT INTO sailings VALUES ('A', 1, '', 49) ON CONFLICT (port, voyage) DO UPDATE SET free = excluded.free",
        "MERGE INTO sailings USING (VALUES (1, 49)) AS given (id, v) ON port = 'A' AND voyage = id WHEN MATCHED THEN UPDATE SET free = v",
        "DO $$ BEGIN UPDATE sailings SET free = 49 #; END $$",
        "WITH sold AS (UPDATE sailings SET free = 49 # RETURNING 1) SELECT count(*) FROM sold",
    ] {
        assert_eq!(desk.outcome("50", "47", writes), stores("46"), "{writes}");
    }
    desk.check("RESET tidemark.counters", "RESET");
    assert_eq!(desk.written_back("50", "47", "49"), None, "the default is exact");
}

#[test]
fn a_number_that_is_or_ends_on_another_side_of_its_bound_gets_40001() {
    let mut desk = Desk::start();
    for (shown, truth, written, stored) in [
        ("1", "0", "0", None),
        ("0", "1", "5", None),
        ("2", "1", "1", None),
        ("1", "2", "0", None),
        ("5", "2", "2", None),
        ("3", "2", "0", None),
        ("1", "1", "0", stores("0")),
        ("3", "2", "2", stores("1")),
        ("2147483640", "2147483647", "2147483641", None),
        ("5", "NULL", "4", None),
        ("5", "4", "NULL", None),
        ("5", "5", "NULL", stores("NULL")),
    ] {
        assert_eq!(desk.written_back(shown, truth, written), stored, "{shown} {truth} {written}");
    }
    desk.check("ROLLBACK; SET tidemark.counters = 'sailings.free:10'", "WARNING; ROLLBACK; SET");
    assert_eq!(desk.written_back("12", "9", "11"), None);
    assert_eq!(desk.written_back("9", "2", "8"), stores("1"));
    assert_eq!(desk.written_back("9", "2", "5"), None, "a check is made on the true number");
}

#[test]
fn the_bound_is_that_of_a_check_or_else_zero() {
    for (column, shown, truth, written, stored) in [
        ("smallint", "3", "2", "0", None),
        ("smallint", "-3", "-2", "-4", stores("-3")),
        ("smallint", "5", "32767", "6", None),
        ("bigint CHECK (4 < free)", "7", "6", "6", None),
        ("bigint CHECK (free BETWEEN -5 AND 90)", "1", "-1", "0", stores("-2")),
        ("bigint CHECK (free BETWEEN -5 AND 90)", "80", "90", "81", None),
        ("bigint CHECK (free <= 100)", "0", "99", "1", None),
        ("bigint", "5", "9223372036854775807", "6", None),
        ("numeric(4, 2) CHECK (free >= (0)::numeric)", "9.50", "7.25", "8.125", stores("5.88")),
        ("numeric(4, 2)", "0.50", "0.25", "0.25", None),
        ("numeric(4, 2)", "9.50", "99.00", "11", None),
        ("numeric", "9", "7.250", "8", stores("6.250")),
        ("numeric", "9", "7", "'NaN'", None),
    ] {
        let mut desk = Desk::with(ONE_SITE, &SAILINGS.replace("integer CHECK (free >= 0)", column));
        assert_eq!(desk.written_back(shown, truth, written), stored, "{column}");
    }
}

#[test]
fn a_block_sees_its_own_numbers_throughout_and_through_savepoints() {
    let mut desk = Desk::start();
    desk.check("BEGIN; SAVEPOINT first; SELECT sum(free) FROM sailings", "BEGIN; SAVEPOINT; [100]; SELECT 1");
    desk.other("UPDATE sailings SET free = free - 3 * voyage");
    desk.check("UPDATE sailings SET free = 10 # RETURNING free", "[10]; UPDATE 1");
    desk.check("ROLLBACK TO first; UPDATE sailings SET free = 49", "ROLLBACK; UPDATE 2");
    desk.check("SAVEPOINT second; UPDATE sailings SET free = -1 #", "SAVEPOINT; !23514");
    desk.check("ROLLBACK TO second; UPDATE sailings SET free = free - 1 # RETURNING free", "ROLLBACK; [48]; UPDATE 1");
    desk.other("UPDATE sailings SET free = free - 1");
    desk.check("SELECT free FROM sailings ORDER BY free; COMMIT", "[48]; [49]; SELECT 2; COMMIT");
    desk.check("SELECT free FROM sailings ORDER BY voyage", "[44]; [42]; SELECT 2");
}

#[test]
fn only_a_number_that_has_been_shown_makes_a_difference_of_an_assignment() {
    let mut desk = Desk::start();
    for (write, replies, stored) in [
        (
            "SELECT ship FROM sailings # AND free > 0; UPDATE sailings SET free = 9 #",
            "[Kestrel]; SELECT 1; UPDATE 1",
            "9",
        ),
        ("UPDATE sailings SET free = 8 # RETURNING free", "[8]; UPDATE 1", "8"),
        ("UPDATE sailings SET free = 7 FROM (SELECT) AS one # RETURNING voyage", "[1]; UPDATE 1", "7"),
        ("UPDATE sailings SET free = free - 1 # RETURNING free", "[6]; UPDATE 1", "29"),
    ] {
        desk.check(&format!("BEGIN; {write}"), &format!("BEGIN; {replies}"));
        desk.other("UPDATE sailings SET free = 30 #");
        desk.check("COMMIT", "COMMIT");
        assert_eq!(desk.stored(), stored, "{write}");
    }
}

#[test]
fn comparisons_versions_deletions_and_other_columns_stay_exact() {
    let mut desk = Desk::start();
    for writes in [
        "DELETE FROM sailings #",
        "UPDATE sailings SET voyage = 3 #",
        "SELECT free FROM sailings # AND free >= 48; UPDATE sailings SET free = 2 #",
        "ALTER TABLE sailings ALTER free TYPE numeric",
    ] {
        assert_eq!(desk.outcome("50", "47", writes), None, "{writes}");
    }
    for (read, change) in [
        ("UPDATE sailings SET free = 49 # AND free = 50", "free = 47"),
        ("SELECT free, _version FROM sailings #", "free = 47"),
        ("SELECT * FROM sailings #", "ship = 'Gannet'"),
    ] {
        desk.other("UPDATE sailings SET free = 50 #");
        desk.it.ask(
            desk.own,
            &format!("ROLLBACK; BEGIN; {read}; UPDATE sailings SET ship = '' WHERE voyage = 2").replace('#', FIRST),
        );
        desk.other(&format!("UPDATE sailings SET {change} #"));
        desk.check("COMMIT", "!40001");
    }
}

#[test]
fn a_function_goes_by_the_numbers_shown_unless_it_has_its_definers_rights() {
    let mut desk = Desk::start();
    for (name, rights) in [("take", "INVOKER"), ("take_exactly", "DEFINER")] {
        desk.other(&format!(
            "CREATE FUNCTION {name}() RETURNS integer LANGUAGE plpgsql SECURITY {rights} AS $$ DECLARE n integer; BEGIN
               SELECT free INTO n FROM sailings #; UPDATE sailings SET free = n - 1 #; RETURN n; END $$"
        ));
    }
    assert_eq!(desk.outcome("50", "47", "SELECT take()"), stores("46"));
    assert_eq!(desk.outcome("50", "47", "SELECT take_exactly()"), None);
    assert_eq!(desk.outcome("50", "50", "SELECT take_exactly()"), stores("49"));
}

#[test]
fn a_change_of_the_column_under_a_block_loses_no_update() {
    for (change, replies, stored) in [
        ("ALTER TABLE sailings ALTER free TYPE numeric", "!40001", "47"),
        ("ALTER TABLE sailings ADD berth integer DEFAULT 1", "COMMIT", "46"),
        ("ALTER TABLE sailings ADD CHECK (free >= 47)", "!40001", "47"),
        ("CREATE INDEX ON sailings (free)", "!40001", "47"),
        ("ALTER TABLE sailings RENAME free TO old; ALTER TABLE sailings ADD free integer DEFAULT 47", "!40001", "47"),
    ] {
        let mut desk = Desk::start();
        desk.show_then_set("50", "47");
        desk.check("UPDATE sailings SET free = 49 #", "UPDATE 1");
        desk.other(change);
        desk.check("COMMIT", replies);
        assert_eq!(desk.stored(), stored, "{change}");
    }
}

#[test]
fn for_update_keeps_nobody_waiting_and_a_request_id_is_used_once() {
    let mut desk = Desk::start();
    let block = "BEGIN; SET LOCAL tidemark.request_id = 'one'; SELECT free FROM sailings # FOR UPDATE";
    desk.check(block, "BEGIN; SET; [50]; SELECT 1");
    let rival = desk.it.ask_within(desk.other, &format!("UPDATE sailings SET free = 47 {FIRST}"), millis(8));
    assert_eq!(rival.as_deref(), Some("UPDATE 1"));
    desk.check("UPDATE sailings SET free = 49 #", "UPDATE 1");
    desk.check("COMMIT", "COMMIT");
    desk.check(block, "BEGIN; SET; !55T05");
    assert_eq!(desk.stored(), "46");
}

/// One that finds no row has changed nothing, so the leader must confirm that it has missed no commit.
#[test]
fn for_update_asks_the_leader_only_if_it_finds_no_row() {
    let mut desk = Desk::start();
    let mut took = |query: String| {
        desk.check("BEGIN", "BEGIN");
        let began = desk.it.cluster.now();
        let replies = desk.it.ask(desk.own, &query);
        let took = desk.it.cluster.now() - began;
        desk.check("COMMIT", "COMMIT");
        (replies, took)
    };
    let (_, local) = took(format!("SELECT free FROM sailings {FIRST}"));
    assert_eq!(took(format!("SELECT free FROM sailings {FIRST} FOR UPDATE")), ("[50]; SELECT 1".into(), local));
    let (replies, confirmed) = took(format!("SELECT free FROM sailings {FIRST} AND free > 50 FOR UPDATE"));
    assert!(replies == "SELECT 0" && confirmed > local, "{replies} after {confirmed:?}");
}

#[test]
fn what_cannot_be_a_counter_is_refused_and_so_is_a_setting_that_nobody_asked_for() {
    let mut desk = Desk::start();
    desk.other("CREATE DOMAIN stock AS integer CHECK (VALUE >= 0)");
    desk.other(
        "CREATE TABLE odd (port text, id integer, indexed integer, part integer, rate real, voyage integer, base integer, held stock,
           twice integer GENERATED ALWAYS AS (2 * base) STORED, PRIMARY KEY (port, id), FOREIGN KEY (port, voyage) REFERENCES sailings)",
    );
    desk.other("CREATE INDEX ON odd (indexed); CREATE INDEX ON odd (rate) WHERE part > 0; CREATE ROLE clerk");
    for column in ["id", "indexed", "part", "rate", "voyage", "base", "twice", "held", "missing"] {
        let code = if column == "missing" { "42703" } else { "0A000" };
        let query = format!("BEGIN; SET LOCAL tidemark.counters = 'odd.{column}'; SELECT * FROM odd WHERE port = 'A'");
        desk.check(&query, &format!("BEGIN; SET; !{code}"));
        desk.check("ROLLBACK", "ROLLBACK");
    }
    desk.check("SET tidemark.counters = 'free'", "!22023");
    desk.check("ALTER ROLE clerk SET tidemark.counters = 'sailings.free'", "!0A000");
    desk.check("ALTER DATABASE tidemark SET tidemark.counters = 'sailings.free'", "!0A000");
    desk.check("BEGIN; SELECT free FROM sailings #; RESET tidemark.counters", "BEGIN; [50]; SELECT 1; RESET");
    desk.check("UPDATE sailings SET free = 49 #", "!25001");
}

#[test]
fn a_partners_counter_is_read_without_a_wait_but_its_sell_out_is_never_missed() {
    let mut desk = Desk::with(PARTNERS, SAILINGS);
    let partner = desk.it.open("B", 0);
    desk.it.ask(partner, "INSERT INTO sailings VALUES ('B', 1, 'Puffin', 100000), ('B', 2, 'Condor', 1)");
    desk.it.add_client("B", |_| Some("UPDATE sailings SET free = free - 1 WHERE port = 'B' AND voyage = 1".into()));
    let book = |desk: &mut Desk, voyages: &str| {
        let (began, read) = (
            desk.it.cluster.now(),
            format!("SELECT min(free), max(ship) FROM sailings WHERE port = 'B' AND voyage {voyages}"),
        );
        let shown = desk.it.ask(desk.own, &format!("BEGIN; {read}"));
        desk.it.pass(millis(30));
        let again = desk.it.ask(desk.own, &read);
        desk.it.ask(desk.own, &format!("UPDATE sailings SET free = free + 1 {FIRST}"));
        let is_quick = desk.it.ask(desk.own, "COMMIT") == "COMMIT" && desk.it.cluster.now() < began + millis(50);
        (again.clone(), is_quick && shown.ends_with(&again))
    };
    let deadline = desk.it.cluster.now() + millis(1500);
    while !book(&mut desk, "= 1").1 {
        assert!(desk.it.cluster.now() < deadline, "the summary is not promised at the first read");
    }
    desk.it.pass(millis(3000));
    for voyages in ["= 1", "BETWEEN 0 AND 1", "IN (1, 2)"].repeat(5) {
        assert!(book(&mut desk, voyages).1, "{voyages}");
    }

    let last_slot = "SELECT free FROM sailings WHERE port = 'B' AND voyage = 2";
    desk.check(&format!("BEGIN; {last_slot}"), "BEGIN; [1]; SELECT 1");
    desk.it.ask(partner, "UPDATE sailings SET free = 0 WHERE port = 'B' AND voyage = 2");
    desk.check("UPDATE sailings SET free = free + 1 #; COMMIT", "!40001");
    desk.it.ask(desk.own, "ROLLBACK");
    desk.check(&format!("UPDATE sailings SET free = 1 #; {last_slot}"), "UPDATE 1; [0]; SELECT 1");
}

#[test]
fn a_groups_counter_takes_each_members_difference() {
    let mut desk = Desk::with(PARTNERS, SAILINGS);
    let (member, row) = (desk.it.open("B", 0), "WHERE port = 'BOTH' AND voyage = 1");
    desk.other("INSERT INTO sailings VALUES ('BOTH', 1, '', 50)");
    desk.it.pass(millis(1000));
    desk.check(&format!("BEGIN; SELECT free FROM sailings {row}"), "BEGIN; [50]; SELECT 1");
    assert_eq!(desk.it.ask(member, &format!("UPDATE sailings SET free = 47 {row}")), "UPDATE 1");
    desk.check(&format!("UPDATE sailings SET free = 49 {row}; COMMIT"), "UPDATE 1; COMMIT");
    desk.check(&format!("SELECT free FROM sailings {row}"), "[46]; SELECT 1");
}

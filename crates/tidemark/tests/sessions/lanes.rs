//! What a stock client and an operator see of the lanes, on sites whose copies form a cycle.

use std::sync::atomic::{AtomicBool, Ordering};

use serde_json::{Value, json};

use super::support::{Cluster, eventually, http};

/// Each site holds the other's plans and sailings, so B's writes cross a backedge.
const CLUSTER: &str = r#"
    sites = { A = 1, B = 1 }
    links.A.B = 100
    copies.berth_plans = { A = ["B"], B = ["A"] }
    copies.sailings = { A = ["B"], B = ["A"] }
    settings.order = ["A", "B"]
"#;
const SCHEMA: &str = "
    CREATE TABLE berth_plans (port text, voyage integer, open boolean, revision integer, PRIMARY KEY (port, voyage));
    CREATE TABLE sailings (port text, voyage integer, free integer, revision_used integer, PRIMARY KEY (port, voyage));";
const PORTS: [(&str, &str); 2] = [("A", "B"), ("B", "A")];
/// The steady load books voyages below this. The tests keep this one to themselves.
const SPARE_VOYAGE: usize = 8;
const PLANNERS_PER_PORT: usize = 12;

#[test]
fn steady_bookings_turn_the_lanes_on_and_become_local() {
    let cluster = start("");
    under_load(&cluster, || {
        await_lanes(&cluster);
        let mut client = Client::connect(&cluster, "B");
        let book = booking("B", "A", SPARE_VOYAGE);
        eventually(|| client.waited_for(&book), |waited_for| waited_for.as_deref() == Ok("")).unwrap();

        // A's bookings rely on there being room, so B must warn A before it sells the last slot.
        let sell_out = || {
            client.rows(&format!("UPDATE sailings SET free = 1 WHERE port = 'B' AND voyage = {SPARE_VOYAGE}"))?;
            client.waited_for(&book)
        };
        assert_eq!(eventually(sell_out, Result::is_ok).unwrap(), "A");

        let plan = client.await_rows(&format!("EXPLAIN {book}"));
        assert!(
            plan.contains("Lane: late\n  Waits for a fence, to write sailings, if it changes free between 0 and 1"),
            "{plan}"
        );
        assert!(!plan.contains("a turn"), "{plan}");
        let plan = client.await_rows(&format!(
            "EXPLAIN {book} RETURNING (SELECT free FROM sailings WHERE port = 'A' AND voyage = 1)"
        ));
        assert!(plan.contains("Waits for a turn, to read sailings of A: it needs free, and the summary has"), "{plan}");
        let plan = client.await_rows(&format!("EXPLAIN {}", replan("B", 1)));
        assert!(plan.contains("Lane: early"), "{plan}");

        let lanes = eventually(|| lanes(&cluster, "B"), |lanes| lanes["recent_local_share"].as_f64() > Some(0.5));
        assert!(lanes["lead_ms"].as_u64() > Some(0) && lanes["fenced_commits"].as_u64() > Some(0), "{lanes}");
        let status = cluster.report("status --details");
        for words in ["lanes    two, the early one", "| sailings late, with a summary", "% local, of ", "s were local."]
        {
            assert!(status.contains(words), "no {words:?} in {status}");
        }
        await_metric(&cluster, "tidemark_late_lane", "", 1.0);
        await_metric(&cluster, "tidemark_lane_lead_seconds", "", 0.001);
        await_metric(&cluster, "tidemark_late_table", r#"table="sailings",summary="true""#, 1.0);
        await_metric(&cluster, "tidemark_local_write_ratio", "", 0.5);
        for path in ["local", "early", "fenced"] {
            await_metric(&cluster, "tidemark_leader_commits_total", &format!("path=\"{path}\""), 1.0);
        }
    });
}

#[test]
fn a_function_that_books_brings_two_lanes_and_its_summary_before_it_is_first_called() {
    let cluster = start("");
    let function = "CREATE FUNCTION book(here text, there text, v integer) RETURNS void AS $$ BEGIN
        UPDATE sailings SET free = free - 1 WHERE port = here AND voyage = v
        AND (SELECT open FROM berth_plans WHERE port = there AND voyage = v)
        AND EXISTS (SELECT 1 FROM sailings WHERE port = there AND voyage = v AND free > 0);
        END $$ LANGUAGE plpgsql";
    cluster.await_rows("A", function, "");
    await_lanes(&cluster);
    let mut client = Client::connect(&cluster, "B");
    eventually(|| client.waited_for("SELECT book('B', 'A', 1)"), |sites| sites.as_deref() == Ok("")).unwrap();
}

#[test]
fn tables_that_the_cluster_file_declares_late_have_two_lanes_from_the_start_and_a_summary_from_the_first_booking() {
    let cluster = start(r#"settings.late_tables = ["sailings"]"#);
    for (port, _) in PORTS {
        eventually(|| lanes(&cluster, port), |lanes| lanes["has_late_lane"] == true);
        Client::connect(&cluster, port).await_rows(&replan(port, 1));
    }
    Client::connect(&cluster, "B").await_rows(&booking("B", "A", 1));
    await_lanes(&cluster);
}

#[test]
fn the_cluster_file_can_pin_one_lane() {
    let (pinned, free) = (start(r#"settings.lanes = "off""#), start(""));
    // The cluster that may choose shows when there has been enough of this traffic.
    under_load(&pinned, || under_load(&free, || await_lanes(&free)));
    for (port, _) in PORTS {
        let lanes = lanes(&pinned, port);
        assert_eq!([&lanes["has_late_lane"], &lanes["late_tables"]], [&json!(false), &json!([])], "{lanes}");
        assert_eq!([&lanes["lead_ms"], &lanes["early_commits"]], [&json!(0); 2], "{lanes}");
    }
    assert!(pinned.report("status --details").contains("lanes    one\n"));

    let (mut client, book) = (Client::connect(&pinned, "B"), booking("B", "A", SPARE_VOYAGE));
    assert_eq!(eventually(|| client.waited_for(&book), Result::is_ok).unwrap(), "A");
    let plan = client.await_rows(&format!("EXPLAIN {book}"));
    assert!(plan.contains("Lane: the only one\n  Waits for a fence at A, or for a tide"), "{plan}");
    let plan = Client::connect(&pinned, "A").await_rows(&format!("EXPLAIN {}", booking("A", "B", 1)));
    assert!(plan.contains("May wait, to read sailings of B"), "{plan}");
}

#[test]
fn an_awaited_replan_is_visible_at_its_holder_once_it_is_answered() {
    let cluster = start(r#"settings.await_holders = ["berth_plans"]"#);
    let check = || {
        for (port, holder) in PORTS.repeat(3) {
            let (mut writer, mut reader) = (Client::connect(&cluster, port), Client::connect(&cluster, holder));
            let revision = writer.await_rows(&replan(port, SPARE_VOYAGE));
            let read = format!("SELECT revision FROM berth_plans WHERE port = '{port}' AND voyage = {SPARE_VOYAGE}");
            assert_eq!(reader.await_rows(&read), revision, "{holder} has not seen {port}'s replan");
        }
    };
    check();
    under_load(&cluster, || {
        await_lanes(&cluster);
        check();
    });
}

fn start(setting: &str) -> Cluster {
    let cluster = Cluster::start(&format!("{CLUSTER}{setting}\n"), SCHEMA);
    for (port, _) in PORTS {
        let voyages = format!("FROM generate_series(0, {SPARE_VOYAGE}) AS voyage ON CONFLICT DO NOTHING");
        cluster.await_rows(port, &format!("INSERT INTO berth_plans SELECT '{port}', voyage, true, 0 {voyages}"), "");
        cluster.await_rows(port, &format!("INSERT INTO sailings SELECT '{port}', voyage, 100000000, 0 {voyages}"), "");
    }
    for (port, _) in PORTS {
        cluster.await_rows(port, "SELECT count(*) FROM sailings", &(2 * (SPARE_VOYAGE + 1)).to_string());
    }
    cluster
}

/// Takes a slot here, if the partner's berth is open and its ship has room, and notes the plan that it relied on.
fn booking(port: &str, partner: &str, voyage: usize) -> String {
    let there = format!("port = '{partner}' AND voyage = {voyage}");
    format!(
        "UPDATE sailings SET free = free - 1, revision_used = (SELECT revision FROM berth_plans WHERE {there})
         WHERE port = '{port}' AND voyage = {voyage} AND (SELECT open FROM berth_plans WHERE {there})
         AND EXISTS (SELECT 1 FROM sailings WHERE {there} AND free > 0)"
    )
}

fn replan(port: &str, voyage: usize) -> String {
    format!(
        "UPDATE berth_plans SET revision = revision + 1 WHERE port = '{port}' AND voyage = {voyage} RETURNING revision"
    )
}

/// Runs `test` while planners at both ports book, and now and then replan.
fn under_load(cluster: &Cluster, test: impl FnOnce()) {
    struct StopOnDrop<'a>(&'a AtomicBool);
    impl Drop for StopOnDrop<'_> {
        fn drop(&mut self) {
            self.0.store(true, Ordering::Relaxed);
        }
    }
    let is_over = AtomicBool::new(false);
    let plan = |(port, partner): (&str, &str), planner: usize| {
        let mut client = Client::connect(cluster, port);
        for count in (planner..).take_while(|_| !is_over.load(Ordering::Relaxed)) {
            let voyage = count % SPARE_VOYAGE;
            // A busy machine may cause refusals.
            let _ = client.rows(&if count % 13 == 0 { replan(port, voyage) } else { booking(port, partner, voyage) });
            std::thread::sleep(std::time::Duration::from_millis(20));
        }
    };
    std::thread::scope(|scope| {
        let _stop = StopOnDrop(&is_over);
        for (ports, planner) in PORTS.into_iter().flat_map(|ports| (0..PLANNERS_PER_PORT).map(move |at| (ports, at))) {
            scope.spawn(move || plan(ports, planner));
        }
        test();
    });
}

fn lanes(cluster: &Cluster, port: &str) -> Value {
    cluster.node_status(&format!("{port}-1"))["lanes"].take()
}

fn await_lanes(cluster: &Cluster) {
    let expected = json!([{ "name": "sailings", "has_summary": true }]);
    for (port, _) in PORTS {
        eventually(|| lanes(cluster, port), |lanes| lanes["has_late_lane"] == true && lanes["late_tables"] == expected);
    }
}

/// Waits until B's leader has a sample of this metric, with these labels, that is at least `least`.
#[track_caller]
fn await_metric(cluster: &Cluster, name: &str, labels: &str, least: f64) {
    let address = cluster.node("B-1")["admin"].as_str().unwrap().to_owned();
    let will_do = |line: &str| {
        let value = line.rsplit(' ').next().and_then(|value| value.parse::<f64>().ok());
        line.starts_with(&format!("{name}{{")) && line.contains(labels) && value >= Some(least)
    };
    eventually(|| http::request(&address, "GET /metrics", &[], "").1, |metrics| metrics.lines().any(will_do));
}

/// One connection of the stock `postgres` crate.
struct Client(postgres::Client);

impl Client {
    fn connect(cluster: &Cluster, port: &str) -> Self {
        Self(postgres::Client::connect(&cluster.dsn(port), postgres::NoTls).unwrap())
    }

    /// The first column, a row to a line.
    fn rows(&mut self, sql: &str) -> Result<String, String> {
        let messages = self.0.simple_query(sql).map_err(|error| format!("{error:?}"))?;
        let values = messages.iter().filter_map(|message| match message {
            postgres::SimpleQueryMessage::Row(row) => row.get(0),
            _ => None,
        });
        Ok(Vec::from_iter(values).join("\n"))
    }

    #[track_caller]
    fn await_rows(&mut self, sql: &str) -> String {
        eventually(|| self.rows(sql), Result::is_ok).unwrap()
    }

    /// Runs a write, which must change one row, and says which sites it waited for.
    fn waited_for(&mut self, write: &str) -> Result<String, String> {
        assert_eq!(self.0.execute(write, &[]).map_err(|error| format!("{error:?}"))?, 1, "{write}");
        self.rows("SHOW tidemark.waited_for")
    }
}

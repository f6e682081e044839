//! What a stock client and an operator see while a port is cut off, under each choice of `outages`.

use super::support::{Cluster, eventually};

/// Each site holds the others' plans and sailings, so A is an eager peer of the other two.
const CLUSTER: &str = r#"
    sites = { A = 1, B = 1, C = 1 }
    links = { A = { B = 20, C = 20 }, B = { C = 20 } }
    copies.plans = { A = ["B", "C"], B = ["A", "C"], C = ["A", "B"] }
    copies.sailings = { A = ["B", "C"], B = ["A", "C"], C = ["A", "B"] }
    settings.order = ["A", "B", "C"]
"#;
const SCHEMA: &str = "
    CREATE TABLE plans (port text PRIMARY KEY, open boolean) WITH (tidemark.owner_column = port);
    CREATE TABLE sailings (port text PRIMARY KEY, free integer) WITH (tidemark.owner_column = port);";
const SELL: &str = "UPDATE sailings SET free = free - 1 WHERE port = 'C'";

#[test]
fn under_carry_a_booking_that_reads_a_lost_port_commits() {
    let cluster = start(r#"settings.outages = "carry""#);
    eventually(|| cluster.node_status("A-1")["witnesses"].to_string(), |it| it == r#"["B","C"]"#);
    cluster.await_rows("A", "UPDATE plans SET open = true WHERE port = 'A'", "");
    cluster.run("fault partition A rest");
    await_suspended(&cluster, "A");
    cluster.await_rows("C", &format!("{} RETURNING port", booking("A")), "C");
    eventually(|| cluster.report("status"), |it| it.contains("A has its rows vouched for by witnesses at B, C."));
    let refusal =
        eventually(|| cluster.try_sql("A", "UPDATE plans SET open = NOT open WHERE port = 'A'"), Result::is_err);
    assert!(refusal.as_ref().unwrap_err().contains("55T01"), "{refusal:?}");
    cluster.run("fault heal");
    await_suspended(&cluster, "");
}

#[test]
fn by_default_only_an_operator_suspends_a_port_and_only_one_that_is_lost() {
    let cluster = start(r#"settings.lanes = "on""#);
    cluster.check_fails("suspend A-1", "only a whole site");
    cluster.check_fails("suspend Z", "there is no site");
    cluster.check_fails("suspend A", "A still answers B, C");
    assert!(cluster.run("suspend C").contains("nothing to suspend"));
    cluster.run("fault partition A rest");
    eventually(|| cluster.try_sql("C", SELL), |it| it.as_ref().is_err_and(|error| error.contains("55T01")))
        .unwrap_err();
    assert!(cluster.run("suspend A").contains("A is no eager peer of B, C"));
    await_suspended(&cluster, "A");
    assert!(cluster.report("status").contains("A is suspended as an eager peer at B, C."));
    cluster.await_rows("C", SELL, "");
    eventually(|| cluster.try_sql("C", &booking("A")), |it| it.as_ref().is_err_and(|error| error.contains("55T02")))
        .unwrap_err();
    cluster.run("fault heal");
    await_suspended(&cluster, "");
}

/// A cluster in which C has sold enough for its sailings to be late.
fn start(setting: &str) -> Cluster {
    let cluster = Cluster::start(&format!("{CLUSTER}{setting}\n"), SCHEMA);
    for port in ["A", "B", "C"] {
        cluster.await_rows(port, &format!("INSERT INTO plans VALUES ('{port}', true) ON CONFLICT DO NOTHING"), "");
        cluster.await_rows(
            port,
            &format!("INSERT INTO sailings VALUES ('{port}', 1000000) ON CONFLICT DO NOTHING"),
            "",
        );
    }
    let sell_some = || {
        let sell = |mut client: postgres::Client| (0..10).for_each(|_| drop(client.simple_query(&booking("B"))));
        let connect = || postgres::Client::connect(&cluster.dsn("C"), postgres::NoTls).map(sell).is_ok();
        std::thread::scope(|scope| (0..16).for_each(|_| drop(scope.spawn(connect))));
        cluster.node_status("C-1")["lanes"].take()
    };
    eventually(sell_some, |lanes| {
        lanes["late_tables"].to_string().contains("sailings") && lanes["local_commits"].as_u64() > Some(100)
    });
    cluster
}

fn booking(partner: &str) -> String {
    format!("{SELL} AND (SELECT open FROM plans WHERE port = '{partner}')")
}

fn await_suspended(cluster: &Cluster, expected: &str) {
    let shown = "SELECT coalesce(suspended, '') FROM tidemark.copies WHERE table_name = 'sailings' AND owner = 'C'";
    cluster.await_rows("C", shown, expected);
}

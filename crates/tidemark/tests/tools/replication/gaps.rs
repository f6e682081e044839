//! Each way in which a consumer could miss something gives it `55T04`.

use std::process::{Command, Stdio};

use super::*;

const COPIED_AT_A: &str =
    "[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 4, C = 4 }\nB = { C = 4 }\n[copies.notes]\nB = ['A']\n";
const PUBLISHED_NOTES: &str = "CREATE TABLE notes (owner text, id integer, body text, PRIMARY KEY (owner, id)); \
    CREATE PUBLICATION p FOR TABLE notes";

/// The slot's next transaction must be refused for this reason.
#[track_caller]
fn check_ended(cluster: &Cluster, from: u64, reason: &str) {
    let error = Consumer::start(&cluster.dsn("A"), "s", "p", from).and_then(|mut it| it.next()).unwrap_err();
    assert!(error.starts_with("55T04") && error.contains(reason), "{error}");
}

fn feeds(cluster: &Cluster) -> serde_json::Value {
    cluster.node_status("A-1")["feeds"].clone()
}

#[test]
fn a_slot_holds_changes_past_their_time_and_a_restart_but_only_up_to_its_size() {
    let (cluster, mut wire) =
        start(&format!("{ONE_SITE}[settings]\nfeed_keep = '1s'\nfeed_mib = 1\nslot_mib = 4"), SCHEMA);
    let fill = |wire: &mut Wire, id: u32| run(wire, &[&format!("INSERT INTO t VALUES ({id}, repeat('x', 200000))")]);
    (0..10).for_each(|id| fill(&mut wire, id));
    cluster.run("down");
    cluster.run(&crate::support::up());
    eventually(|| feeds(&cluster), |it| it["slots"][0]["lag_ms"].as_u64() > Some(6000));
    assert!(cluster.run("status A").contains("and holds 2 MiB"));
    let mut consumer = follow(&cluster, "p", 0);
    (0..10).for_each(|id| assert!(consumer.next().unwrap().starts_with(&format!("I t({id},xxx"))));
    consumer.await_keepalive();
    consumer.confirm(consumer.told);
    consumer.finish();
    eventually(|| feeds(&cluster), |it| it["kept_bytes"] == 0 && it["slots"][0]["is_overrun"] == false);

    let mut wire = Wire::connect(&cluster.dsn("A"));
    (10..40).for_each(|id| fill(&mut wire, id));
    eventually(|| feeds(&cluster), |it| it["kept_bytes"] == 0 && it["slots"][0]["is_overrun"] == true);
    assert!(cluster.run("status").contains("replication slot s is OVERRUN"));
    check_ended(&cluster, 0, "rows of table t are no longer kept");
}

#[test]
fn the_last_changes_of_a_table_that_is_gone_are_held_like_any_others() {
    for slot_mib in [1, 8] {
        let (cluster, mut wire) = start(&format!("{ONE_SITE}[settings]\nfeed_mib = 1\nslot_mib = {slot_mib}"), SCHEMA);
        run(
            &mut wire,
            &[
                "CREATE TABLE u (id int PRIMARY KEY); INSERT INTO u VALUES (1)",
                "TRUNCATE u; INSERT INTO u VALUES (2)",
                "DROP TABLE u",
                "CREATE TABLE big (v text); INSERT INTO big SELECT repeat('x', 100000) FROM generate_series(1, 20)",
                "DROP TABLE big",
            ],
        );
        // The rows are reclaimed as the drop leaves the window.
        let at_drop = format!("SET tidemark.at = '{}'; SELECT * FROM t", wire.value("SHOW tidemark.position"));
        let _ = eventually(|| cluster.try_sql("A", &at_drop), Result::is_err);
        if slot_mib == 1 {
            check_ended(&cluster, 0, "rows of table u are no longer kept");
            continue;
        }
        let mut consumer = follow(&cluster, "p", 0);
        consumer.expect(&["I u(1)", "T u I u(2)"]);
        assert_eq!(consumer.next().unwrap().matches("I big").count(), 20);
        consumer.confirm(consumer.end);
        consumer.finish();
        run(&mut wire, &["INSERT INTO t VALUES (1, 'a')"]);
        follow(&cluster, "p", 0).expect(&["I t(1,a)"]);
    }
}

#[test]
fn a_copy_comes_or_goes() {
    let (cluster, _) = start(COPIED_AT_A, PUBLISHED_NOTES);
    let apply = |copies: &str| {
        cluster.write("new.toml", &COPIED_AT_A.replace("B = ['A']", copies));
        cluster.run("apply new.toml");
    };
    // An owner that has had no rows yet takes nothing from the consumer.
    apply("B = ['A']\nC = ['A']");
    cluster.save_note("C", 1);
    let mut consumer = follow(&cluster, "p", 0);
    consumer.expect(&["I notes(C,1,)"]);
    apply("B = ['A']");
    assert!(consumer.next().unwrap_err().ends_with("this site no longer holds C's rows of table notes"));
    run(
        &mut connect(&cluster.dsn("A")),
        &["DROP_REPLICATION_SLOT s WAIT", "CREATE_REPLICATION_SLOT s LOGICAL pgoutput"],
    );
    apply("B = ['A']\nC = ['A']");
    check_ended(&cluster, 0, "this site has begun to hold C's rows of table notes");
}

#[test]
fn a_table_that_is_newer_than_the_slot_loses_a_copy() {
    let (cluster, mut wire) = start(COPIED_AT_A, "CREATE TABLE other (id int)");
    run(&mut wire, &[PUBLISHED_NOTES]);
    cluster.save_note("B", 1);
    cluster.write("new.toml", &COPIED_AT_A.replace("B = ['A']", "B = ['C']"));
    cluster.run("apply new.toml");
    cluster.save_note("A", 2);
    check_ended(&cluster, 0, "this site no longer holds B's rows of table notes");
}

#[test]
fn the_stream_waits_for_a_port_that_is_cut_off_and_ends_if_its_copy_is_reseeded() {
    let (cluster, _) = start(&format!("{COPIED_AT_A}[settings]\norder = ['B', 'A', 'C']"), PUBLISHED_NOTES);
    let command = std::fs::read_to_string(format!("/proc/{}/cmdline", cluster.node("B-1")["pid"])).unwrap();
    let words = Vec::from_iter(command.split_terminator('\0').chain(["--stream-kept-mib", "1"]));
    cluster.run("fault kill B-1");
    let mut restarted = Command::new(words[0]).args(&words[1..]).stderr(Stdio::null()).spawn().unwrap();
    cluster.save_note("B", 0);
    let mut consumer = follow(&cluster, "p", 0);
    consumer.expect(&["I notes(B,0,)"]);

    cluster.run("fault partition A B,C");
    cluster.save_note("B", 1);
    // Past the time for which a site keeps every version.
    eventually(|| feeds(&cluster), |it| it["slots"][0]["lag_ms"].as_u64() > Some(8000));
    cluster.save_note("A", 2);
    cluster.run("fault heal");
    consumer.expect(&["I notes(B,1,)", "I notes(A,2,)"]);

    cluster.run("fault partition A B,C");
    for id in 10..30 {
        cluster.await_rows(
            "B",
            &format!("INSERT INTO notes VALUES ('B', {id}, repeat('x', 200000)) ON CONFLICT DO NOTHING"),
            "",
        );
    }
    // The stream's newest part is spared, so it must go on.
    let write_on = || cluster.await_rows("B", "UPDATE notes SET body = '' WHERE owner = 'B' AND id = 0", "");
    eventually(|| (write_on(), cluster.node_status("B-1")["stream_bytes"].as_u64().unwrap()), |it| it.1 < 2 << 20);
    cluster.run("fault heal");
    assert!(consumer.next().unwrap_err().ends_with("changes to B's rows of table notes are no longer kept"));
    restarted.kill().and_then(|()| restarted.wait()).unwrap();
}

#[test]
fn a_cluster_is_restored_from_its_continuous_backup() {
    let bucket = tempfile::tempdir().unwrap();
    let url = format!("file://{}", bucket.path().display());
    let (old, mut wire) = start(&format!("{ONE_SITE}[backup]\nto = '{url}'"), SCHEMA);
    run(&mut wire, &["INSERT INTO t VALUES (1, 'a')"]);
    let until = format!("restore {url} --until {}", wire.value("SHOW tidemark.position"));
    eventually(|| old.command(&format!("{until} --check")).output().unwrap(), |it| it.status.success());
    let new = Cluster::new(ONE_SITE, "");
    new.run(&format!("{until} --no-start"));
    new.run(&format!("up --detach --memory 32 --timeout 120 --stop-with {}", std::process::id()));
    new.await_rows("A", "SELECT v FROM t", "a");
    check_ended(&new, 0, "the cluster has been restored from a backup");
    run(&mut connect(&new.dsn("A")), &["DROP_REPLICATION_SLOT s", "CREATE_REPLICATION_SLOT s LOGICAL pgoutput"]);
    new.await_rows("A", "UPDATE t SET v = 'b'", "");
    follow(&new, "p", 0).expect(&["U t(1,b)"]);
}

#[test]
fn a_port_hands_its_rows_over() {
    let (cluster, _) = start(COPIED_AT_A, PUBLISHED_NOTES);
    cluster.save_note("B", 1);
    cluster.run("retire B --heir C --yes");
    cluster.await_rows("C", "INSERT INTO notes VALUES ('B', 2, '') ON CONFLICT DO NOTHING", "");
    follow(&cluster, "p", 0).expect(&["I notes(B,1,)", "I notes(B,2,)"]);
}

#[test]
fn a_port_is_lost() {
    let (cluster, _) = start(COPIED_AT_A, PUBLISHED_NOTES);
    cluster.save_note("B", 1);
    let mut consumer = follow(&cluster, "p", 0);
    consumer.expect(&["I notes(B,1,)"]);
    let had = consumer.end;
    consumer.finish();
    cluster.run("fault kill B");
    cluster.run("retire B --heir A --lost --yes --accept");
    check_ended(&cluster, had, "a lost port could write B's rows of table notes");
}

#[test]
fn the_site_is_put_back_from_a_copy_or_the_slot_is_made_again() {
    let (cluster, _) = start(ONE_SITE, SCHEMA);
    let while_down = |script: &str| {
        cluster.run("down");
        assert!(Command::new("sh").args(["-c", script]).current_dir(cluster.path("")).status().unwrap().success());
        cluster.run(&crate::support::up());
    };
    while_down("cp -a data copy");
    cluster.await_rows("A", "INSERT INTO t VALUES (1, 'undone')", "");
    let mut consumer = follow(&cluster, "p", 0);
    consumer.expect(&["I t(1,undone)"]);
    while_down("rm -r data; mv copy data");
    cluster.await_rows("A", "INSERT INTO t VALUES (2, 'b')", "");
    check_ended(&cluster, consumer.end, "the site has gone back to older data");
    run(&mut connect(&cluster.dsn("A")), &["DROP_REPLICATION_SLOT s", "CREATE_REPLICATION_SLOT s LOGICAL pgoutput"]);
    check_ended(&cluster, consumer.end, "it began at");
}

#[test]
fn a_backup_has_publications_and_rights_but_no_slots() {
    let (old, mut wire) = start(ONE_SITE, SCHEMA);
    run(&mut wire, &["CREATE PUBLICATION \"Q\" FOR TABLE t WITH (publish = 'insert')", "CREATE ROLE w REPLICATION"]);
    old.run("backup saved");
    let new = Cluster::start(ONE_SITE, "");
    new.run(&format!("restore {}", old.path("saved").display()));
    let listed = "SELECT pubname, puballtables, pubupdate, tablename FROM pg_publication JOIN pg_publication_tables USING (pubname) ORDER BY 1";
    new.await_rows("A", listed, "Q|f|f|t\np|t|t|t");
    new.await_rows("A", "SELECT rolreplication FROM pg_roles WHERE rolname = 'w'", "t");
    assert!(Consumer::start(&new.dsn("A"), "s", "p", 0).err().unwrap().starts_with("42704"));
}

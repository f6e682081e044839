//! What the cluster file says of a table, against what the table says of itself; and what an heir takes over beside rows.

use crate::support::wire::Wire;
use crate::support::{Cluster, NOTES, eventually};

const SITES: &str = "sites = { A = 1, B = 1, C = 1 }\nlinks = { A = { B = 5, C = 5 }, B = { C = 5 } }\n";
const RATES: &str = "CREATE TABLE rates (id integer PRIMARY KEY); INSERT INTO rates VALUES (1);";

fn apply(cluster: &Cluster, lines: &str) {
    cluster.write("next.toml", &format!("{SITES}{lines}"));
    cluster.run("apply next.toml --timeout 120");
}

#[track_caller]
fn check_refused(cluster: &Cluster, lines: &str, words: &str) {
    cluster.write("next.toml", &format!("{SITES}{lines}"));
    cluster.check_fails("apply next.toml --dry-run", words);
    cluster.check_fails("apply next.toml --timeout 120", words);
}

/// Runs DDL that a busy cluster may refuse for the moment, and waits until every site has it.
#[track_caller]
fn change_schema(cluster: &Cluster, site: &str, sql: &str, proof: &str) {
    let _ = eventually(|| cluster.try_sql(site, sql).or_else(|_| cluster.try_sql(site, proof)), Result::is_ok);
    for site in ["A", "B", "C"] {
        let _ = eventually(|| cluster.try_sql(site, proof), Result::is_ok);
    }
}

#[test]
fn a_file_that_misplaces_a_table_is_refused() {
    let listed = "home_copies.rates.A = [\"B\"]\n";
    let others = "CREATE TABLE ports (id integer PRIMARY KEY);";
    let cluster = Cluster::start(&format!("{SITES}{listed}"), &format!("{NOTES}{RATES}{others}"));
    check_refused(&cluster, "", "would lose its report copies");
    check_refused(&cluster, "home_copies.rates.B = [\"C\"]", "the home of rates is A");
    check_refused(&cluster, "copies.rates.A = [\"B\"]", "has no owner column");
    check_refused(&cluster, &format!("{listed}home_copies.ports.B = [\"C\"]"), "the home of ports is A");
    check_refused(&cluster, &format!("{listed}copies.ports.A = [\"C\"]"), "has no owner column");
    check_refused(&cluster, &format!("{listed}home_copies.notes.A = [\"C\"]"), "has an owner column");
    apply(&cluster, "home_copies.rates.A = []");
    cluster.await_rows("B", "SELECT mode FROM tidemark.copies WHERE table_name = 'rates' AND owner = 'A'", "report");
    cluster.await_rows("C", "SELECT id FROM rates", "1");
}

#[test]
fn a_groups_rows_stay_with_it_in_a_table_whose_name_was_a_home_tables() {
    let group = "groups.POOL = [\"A\", \"B\"]\n";
    let cluster = Cluster::start(&format!("{SITES}{group}"), RATES);
    apply(&cluster, &format!("{group}home_copies.rates.A = [\"B\"]"));
    change_schema(&cluster, "A", &format!("DROP TABLE rates; {NOTES}"), "SELECT 'notes'::regclass");
    apply(&cluster, &format!("{group}copies.rates.POOL = [\"C\"]"));
    change_schema(&cluster, "A", &NOTES.replace("notes", "rates"), "SELECT 'rates'::regclass");
    cluster.await_rows("A", "INSERT INTO rates VALUES ('POOL', 1) ON CONFLICT DO NOTHING", "");
    check_refused(&cluster, group, "would be copied to every site");
    apply(&cluster, &format!("{group}[copies.rates]"));
    for site in ["A", "B"] {
        cluster.await_rows(site, "SELECT id FROM rates WHERE owner = 'POOL'", "1");
    }
    assert!(cluster.try_sql("C", "SELECT id FROM rates WHERE owner = 'POOL'").is_err());
}

#[test]
fn a_table_takes_a_listed_name_only_with_its_copies() {
    let listed = "copies.notes.A = [\"B\"]\n";
    let cluster = Cluster::start(&format!("{SITES}{listed}"), &format!("{NOTES}{}", NOTES.replace("notes", "new")));
    cluster.await_rows("A", "INSERT INTO new VALUES ('A', 1) ON CONFLICT DO NOTHING", "");
    let swap = "DROP TABLE notes; ALTER TABLE new RENAME TO notes";
    eventually(|| cluster.try_sql("A", swap).expect_err("it is refused"), |error| error.starts_with("0A000"));
    apply(&cluster, "");
    let is_swapped = "SELECT 1 / (1 - count(*)) FROM pg_class WHERE relname = 'new'";
    change_schema(&cluster, "A", swap, is_swapped);
    apply(&cluster, listed);
    cluster.await_notes("B", "A", &[1]);
}

#[test]
fn a_block_does_not_change_its_answer_when_its_site_gains_or_loses_a_copy() {
    let cluster = Cluster::start(&format!("{SITES}copies.notes.A = [\"B\"]"), NOTES);
    cluster.save_note("A", 1);
    cluster.await_notes("B", "A", &[1]);
    let count = "SELECT count(*) FROM notes";
    let mut blocks = ["B", "C"].map(|site| {
        cluster.await_rows(site, count, if site == "B" { "1" } else { "0" });
        let mut block = Wire::connect(&cluster.dsn(site));
        block.query("BEGIN READ ONLY").replies();
        (block.query(count).replies(), block)
    });
    apply(&cluster, "copies.notes.A = [\"C\"]");
    for (first, block) in &mut blocks {
        let second = block.query(count).replies();
        assert!(second == *first || second.contains("40001"), "{first}, then {second}");
    }
}

#[test]
fn request_ids_pass_from_heir_to_heir() {
    let cluster = Cluster::start(SITES, NOTES);
    cluster.save_note("C", 0);
    let book = "SET tidemark.request_id = 'desk-1'; UPDATE notes SET id = id + 1 WHERE owner = 'C' RETURNING id";
    cluster.await_rows("C", book, "1");
    for (site, heir) in [("C", "B"), ("B", "A")] {
        cluster.run(&format!("retire {site} --heir {heir} --yes --timeout 120"));
        assert_eq!(eventually(|| cluster.try_sql(heir, book), Result::is_ok), Ok("1".into()));
        cluster.await_notes(heir, "C", &[1]);
    }
    cluster.run("check");
}

#[test]
fn a_foreign_key_holds_after_the_heir_has_made_itself_the_childs_home() {
    let file = format!("{SITES}home_copies.rates.C = [\"B\"]\n");
    let cluster = Cluster::start(&file, "");
    change_schema(&cluster, "C", RATES, "SELECT 'rates'::regclass");
    let calls = "CREATE TABLE calls (id integer PRIMARY KEY, rate integer REFERENCES rates)";
    change_schema(&cluster, "B", calls, "SELECT 'calls'::regclass");
    cluster.await_rows("B", "INSERT INTO calls VALUES (1, 1) ON CONFLICT DO NOTHING", "");
    cluster.run("retire B --heir A --yes --timeout 120");
    cluster.await_rows("A", "ALTER TABLE calls SET (tidemark.home = 'A')", "");
    // C can then look for children among A's rows, if it knows that it must.
    apply_without_b(&cluster, "home_copies.calls.A = [\"C\"]");
    let is_held_back = |answer: &Result<_, String>| answer.as_ref().is_err_and(|error| error.starts_with("23503"));
    let answer = eventually(|| cluster.try_sql("C", "DELETE FROM rates"), |it| it.is_ok() || is_held_back(it));
    assert!(is_held_back(&answer), "{answer:?}");
}

fn apply_without_b(cluster: &Cluster, lines: &str) {
    let sites = "sites = { A = 1, C = 1 }\nlinks.A.C = 5\nretired.B = \"A\"\nhome_copies.rates.C = []\n";
    cluster.write("next.toml", &format!("{sites}{lines}"));
    cluster.run("apply next.toml --timeout 120");
}

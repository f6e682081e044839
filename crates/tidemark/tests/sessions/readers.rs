//! A role that may only read uses nothing that a write needs.

use super::*;

#[test]
fn a_readers_statements_are_never_sent_to_the_leader() {
    let cluster = Cluster::start("[sites]\nA = 3\n", SCHEMA);
    let function = format!(
        "CREATE OR REPLACE FUNCTION take(really boolean) RETURNS integer LANGUAGE plpgsql
         AS $$ BEGIN IF really THEN {TAKE}; END IF; RETURN 1; END $$"
    );
    cluster.await_rows("A-1", &function, "");
    let mut reader = log_in_as(&cluster, "A-1", "guest", "tidemark_reader");
    // Anything that needed the leader would now be refused with 55T01.
    cluster.run("fault partition A-1 rest");
    assert_eq!(reader.value("SET tidemark.request_id = 'r'; SELECT take(false)"), "1");
    assert_eq!(reader.value("SET tidemark.request_id = 'r'; BEGIN; SELECT take(false)"), "1");
    assert!(reader.query("SELECT take(false); COMMIT").replies().ends_with("COMMIT; idle"));
    assert!(reader.query("SELECT take(true)").replies().ends_with("!42501; idle"));
    assert!(reader.query(TAKE).replies().ends_with("!42501; idle"));
}

#[test]
fn endless_reads_leave_threads_for_large_writes() {
    let (cluster, mut wire, _) = start();
    let endless = "SET statement_timeout = '1d'; SET tidemark.request_id = 'r'; DO $$ BEGIN LOOP END LOOP; END $$";
    // One role cannot take all the threads.
    let mut readers =
        ["guest", "guest", "other", "other"].map(|name| log_in_as(&cluster, "A", name, "tidemark_reader"));
    readers.iter_mut().for_each(|reader| reader.query(endless).send());
    // Enough more to take the prober's spare thread too, so that the writes below cannot use that.
    let mut own = [(); 5].map(|()| Wire::connect(&cluster.dsn("A")));
    let endless_read = "SET statement_timeout = '1d'; SELECT count(*) FROM generate_series(1, 1000000000000)";
    own.iter_mut().for_each(|reader| reader.query(endless_read).send());
    // A long read that gets no thread shows that they are all taken.
    let long_read = "SET LOCAL statement_timeout = '500ms'; SELECT count(*) FROM generate_series(1, 100000)";
    eventually(|| wire.query(long_read).replies(), |replies| replies.contains("!57014"));

    let rows: Vec<_> = (3..4000).map(|id| format!("('A', {id}, 1)")).collect();
    wire.check(&format!("INSERT INTO stock VALUES {}", rows.join(", ")), "INSERT 0 3997; idle");
    wire.check("BEGIN; UPDATE stock SET free = free + 1", "BEGIN; UPDATE 3999; open");
    wire.check("COMMIT", "COMMIT; idle");
}

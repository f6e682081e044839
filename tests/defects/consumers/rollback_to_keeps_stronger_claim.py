"""After ROLLBACK TO has undone a FOR UPDATE claim on a row that the block also holds more weakly, others are still refused that
row, or skip it.

Class: promise
Promise: docs/queues.md: "A claim lasts until its transaction ends, or a ROLLBACK TO undoes its statement", and "The four
strengths conflict as in PostgreSQL". PostgreSQL 15 goes back to the weaker lock.
Cause: crates/sql/src/claims.rs, `Taken::split_off_others`, compares only keys, so `Claims::keep_only` (session/src/claims.rs)
gives up nothing, and the claim's row keeps the greatest strength that it ever had.
Right outcome: a second FOR SHARE gets the row.
The control never takes the stronger claim.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

with cluster("[sites]\nA = 1\n") as (folder, sites):
    a, b = connect(sites["A"]), connect(sites["A"])
    sql(a, "CREATE TABLE jobs (id integer PRIMARY KEY); INSERT INTO jobs VALUES (1)")

    def run(undone):
        for text in [
            "BEGIN",
            "SELECT id FROM jobs FOR SHARE NOWAIT",
            "SAVEPOINT s",
            f"SELECT id FROM jobs {undone} NOWAIT",
            "ROLLBACK TO s",
        ]:
            sql(a, text)
        answers = [attempt(b, f"SELECT id FROM jobs FOR SHARE {clause}") for clause in ("NOWAIT", "SKIP LOCKED")]
        sql(a, "ROLLBACK")
        return answers

    if (control := run("FOR SHARE")) != [[(1,)]] * 2:
        not_staged(f"the control gave {control}")
    answers = run("FOR UPDATE")
verdict(answers != [[(1,)]] * 2, f"beside a FOR SHARE claim, FOR SHARE NOWAIT and SKIP LOCKED gave {answers}")

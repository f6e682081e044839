"""In a function that has EXECUTE, `FOR UPDATE SKIP LOCKED` is not refused to a reader or under READ ONLY. It hands out the row
with no claim, so a writer is given the same job, and both commit.

Class: wrong. For the same reason a writer's block commits although the row that such a function selected `FOR UPDATE` has been
changed since, which is the third case.
Promise: docs/roles.md: a reader may "call functions as long as they write and lock nothing", and "Anything more gets `42501`".
docs/queues.md: "two claimants of one row never both commit on overlapping claims". docs/hot-rows.md, of FOR UPDATE: "A
statement that does not ask goes ahead, and if it changes the row you get `40001`".
Cause: `claim_row` (crates/sql/src/run/claims.rs) takes no claim where it may not write, since "the statement fails
afterwards". That failure, in crates/executor/src/run.rs, and the check at COMMIT
(crates/session/src/transaction/interactive.rs) go by `description.locks_rows`, which no plan that is compiled late can set.
Right outcome: 42501 for the reader, 25006 under READ ONLY, and 40001 for the block.
The control is the same query in a function without EXECUTE.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

QUERIES = {
    "take": "SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED",
    "hold": "SELECT tries FROM jobs WHERE id = 1 FOR UPDATE",
}


def shared_job(first, begin, function):
    """The first worker's refusal, or else whether both workers committed with the same job."""
    sql(first, begin)
    sql(other, "BEGIN")
    jobs = [attempt(worker, f"SELECT {function}()") for worker in (first, other)]
    ends = [attempt(worker, "COMMIT") for worker in (first, other)]
    return jobs[0] if isinstance(jobs[0], str) else "both had job 1" if jobs[0] == jobs[1] and ends == [-1, -1] else "apart"


def changed_row(function):
    sql(writer, "BEGIN")
    sql(writer, f"SELECT {function}()")
    sql(other, "UPDATE jobs SET tries = tries + 1 WHERE id = 1")
    return "committed" if (end := attempt(writer, "COMMIT")) == -1 else end


def cases(kind):
    return [
        shared_job(reader, "BEGIN", f"take_{kind}"),
        shared_job(writer, "BEGIN READ ONLY", f"take_{kind}"),
        changed_row(f"hold_{kind}"),
    ]


with cluster("[sites]\nA = 1\n", "--memory", "256") as (folder, sites):
    writer, other = connect(sites["A"]), connect(sites["A"])
    sql(writer, "CREATE TABLE jobs (id integer PRIMARY KEY, tries integer); INSERT INTO jobs VALUES (1, 0), (2, 0)")
    sql(writer, "CREATE USER auditor PASSWORD 'a long secret' IN ROLE tidemark_reader")
    for name, query in QUERIES.items():
        for kind, step in {"static": query, "dynamic": f"EXECUTE '{query}'"}.items():
            sql(
                writer,
                f"CREATE FUNCTION {name}_{kind}() RETURNS integer LANGUAGE plpgsql AS $$ DECLARE n integer; BEGIN {step} INTO n; RETURN n; END $$",
            )
    reader = connect(sites["A"], user="auditor", password="a long secret")
    control = cases("static")
    if control != ["42501", "25006", "40001"]:
        not_staged(f"without EXECUTE: {control}")
    seen = cases("dynamic")
    verdict(
        "both had job 1" in seen or "committed" in seen,
        f"for a reader, under READ ONLY, and beside an update: {seen}; without EXECUTE: {control}",
    )

"""Of two transactions at one site that lock one row and commit at different sites, both commit.

Class: wrong
Promise: docs/hot-rows.md: "Of two at one site whose locks conflict as in PostgreSQL, the second to commit gets 40001".
Cause: as in two_blocks_of_one_site_lock_one_row, of which these are the other forms.
Right outcome: the second gets 40001 in each pair. Shared locks both commit, as does a block that follows another, or has rolled its lock back.
"""

import itertools

from defaults import attempt, cluster, connect, sql, verdict

FILE = """sites = { A = 1, B = 1, C = 1 }
links = { A = { B = 10, C = 10 }, B = { C = 10 } }
groups.G = ["A", "B", "C"]
copies.jobs.A = ["B", "C"]
accepts_writes = { A = ["B"], C = ["B"] }
"""
numbers = itertools.count()


def work(port):
    return f"INSERT INTO runs VALUES ('{port}', {next(numbers)})"


def lock(owner, clause="UPDATE"):
    return f"SELECT id FROM jobs WHERE port = '{owner}' AND id = 1 FOR {clause}"


with cluster(FILE) as (folder, sites):
    sql(
        connect(sites["A"]),
        """CREATE TABLE jobs (port text, id integer, PRIMARY KEY (port, id)); INSERT INTO jobs VALUES ('G', 1), ('A', 1);
        CREATE TABLE runs (port text, id integer, PRIMARY KEY (port, id))""",
    )
    first, second = connect(sites["B"]), connect(sites["B"])

    def errors(connection, *texts):
        return [it for text in texts if isinstance(it := attempt(connection, text), str)]

    def race(loser, winner):
        return errors(second, "BEGIN", *loser) + errors(first, *winner) + errors(second, "COMMIT")

    wrong = {}
    for owner, (one, other) in itertools.product("GA", itertools.permutations("ABC", 2)):
        update, share = lock(owner), lock(owner, "SHARE")
        undone = ["SAVEPOINT s", update, "ROLLBACK TO s"]
        cases = {
            "plain": (race([update, work(one)], ["BEGIN", update, work(other), "COMMIT"]), ["40001"]),
            "in one piece": (race([update, work(one)], [f"BEGIN; {work(other)}; {update}; COMMIT"]), ["40001"]),
            "shared": (race([share, work(one)], ["BEGIN", share, work(other), "COMMIT"]), []),
            "rolled back": (race([update, work(one)], ["BEGIN", work(other), *undone, "COMMIT"]), []),
            "in turn": ([it for port in (one, other, one) for it in errors(second, "BEGIN", update, work(port), "COMMIT")], []),
        }
        if (owner, other) in [("A", "A"), ("G", "B")]:
            claim = lock(owner, "UPDATE NOWAIT")
            cases["claim first"] = race([update, work(one)], ["BEGIN", claim, work(other), "COMMIT"]), ["40001"]
            cases["claim second"] = race([claim, work(other)], ["BEGIN", update, work(one), "COMMIT"]), ["40001"]
        if other == "B":
            cases["table first"] = race([update, work(one)], ["BEGIN", "LOCK TABLE jobs", work("B"), "COMMIT"]), ["40001"]
            cases["table second"] = race(["LOCK TABLE jobs", work("B")], ["BEGIN", update, work(one), "COMMIT"]), ["40001"]
        wrong |= {(owner, one, other, name): seen for name, (seen, right) in cases.items() if seen != right}
verdict(bool(wrong), f"by the row's owner, the two sites that commit and the form, these errors are wrong: {wrong}")

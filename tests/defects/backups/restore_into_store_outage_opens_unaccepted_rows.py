"""A restore to a moment when the store was down gets the placement of the outage's end: rows that were closed then are open, and later sites are there.

Class: wrong
Promise: docs/continuous-backups.md: `restore URL` makes a cluster "with the sites, groups and copies of that moment". docs/backups.md: rows that were
  "unaccepted in the old cluster" must be accepted, since they can have part of a transaction.
Cause: crates/archive/src/saver.rs `save_segment` gives a segment that catches up the company and the file of its end, and inventory.rs `choose` takes
  those for every position in it. Here a torn row is mended and then accepted; the restore has it as it was before the mending, open to writers.
Right outcome: the restore names B's rows and keeps them closed, and lacks a group that was made later.
"""

import contextlib
from concurrent.futures import ThreadPoolExecutor

from _continuous import apply, await_saved, becomes, check, position, restored, store, store_down_for
from _limits import must, patiently
from defaults import attempt, cluster, connect, not_staged, sql, tidemark, verdict

CLUSTER = '[sites]\nA = 1\nB = 1\n[links]\nA = { B = 10 }\n[report_copies.bookings]\nB = ["A"]\n[backup]\nto = "%s"\n'
SELL = "UPDATE slots SET free = free - 1 WHERE port = 'B' AND free > 0"


def fault(is_store_down):
    with store() as (path, url), cluster(CLUSTER % url) as (folder, sites):
        b, monday = connect(sites["B"]), f"{folder}/../monday"
        sql(
            b,
            "CREATE TABLE slots (port text PRIMARY KEY, free integer) WITH (tidemark.owner_column = port); CREATE TABLE bookings (port text, n integer, PRIMARY KEY (port, n))",
        )
        sql(b, "INSERT INTO slots VALUES ('B', 1)")
        tidemark(folder, "backup", monday).check_returncode()
        sql(b, f"{SELL}; INSERT INTO bookings VALUES ('B', 1)")
        becomes(lambda: attempt(connect(sites["A"]), "SELECT n FROM bookings WHERE port = 'B'") == [(1,)], 60)
        tidemark(folder, "fault", "kill", "B-1").check_returncode()
        retire = ["retire", "B", "--heir", "A", "--backup", monday, "--yes", "--lost", "--give-up-saved-writes"]
        tidemark(folder, *retire)
        a = connect(sites["A"])
        sql(a, "INSERT INTO bookings VALUES ('A', 0)")
        at = position(a)
        if not becomes(lambda: check(url).stdout.partition(" as of ")[2] > at, 60) or attempt(a, SELL) != "55T02":
            not_staged("there is no base since the removal, or the rows are not closed")
        with store_down_for(path, "A") if is_store_down else contextlib.nullcontext():
            sql(a, "INSERT INTO bookings VALUES ('A', 1)")
            before_mending = position(a)
            sql(a, "SET tidemark.use_unaccepted_rows = on")
            sql(a, SELL)
            must(folder, *retire, "--accept")
            sql(a, "INSERT INTO bookings VALUES ('A', 2)")
            after_accepting = position(a)
            later = open(f"{folder}/resolved-cluster.toml").read().replace("[groups]", '[groups]\nG = ["A"]')
            if (applied := apply(folder, later)).returncode:
                not_staged(applied.stderr)
            # Only the log can tell what was in force when.
            must(folder, "fault", "kill", "A"), must(folder, "fault", "start", "A")
        patiently(sites["A"], "INSERT INTO bookings VALUES ('G', 1)")
        sql(a := connect(sites["A"]), "INSERT INTO bookings VALUES ('A', 3)")

        def outcome(at):
            """Whether the restore succeeds, what a sale gives, and whether the group is there."""
            with restored(url, "--until", at) as (done, _, new):
                has_group = patiently(new["A"], "INSERT INTO bookings VALUES ('G', 2)", limit=3) == 1
                return done.returncode == 0, attempt(connect(new["A"]), SELL), has_group

        end = await_saved(url, a)
        return [outcome(at) for at in (before_mending, after_accepting, end)]


RIGHT = [(False, "55T02", False), (True, 0, False), (True, 0, True)]
plain, in_outage = ThreadPoolExecutor().map(fault, [False, True])
verdict(plain != RIGHT or in_outage != RIGHT, f"with no outage: {plain}; with one: {in_outage}")

"""A consumer misses changes in silence after the cluster was filled anew, or its folders were put back from a copy.

Class: wrong
Promise: P30, "never a silent gap". docs/change-feed.md excuses it: "A `seq` cannot be refused where the cluster has no record of the other history".
Cause: `tidemark.changes` takes a `seq` past the feed's end for that of a node that is behind, even at the owner's only node. It answers with no rows
until the new history has reached that number, and goes on from there. The consumer here does ask while its `seq` is past the end.
Right outcome: one of its calls gets an error, or it ends with the table's rows.
"""

import os
import shutil

from _limits import load, must, patiently, up
from defaults import cluster, not_staged, verdict

TABLE = "CREATE TABLE t (port text, id integer, PRIMARY KEY (port, id))"


def insert(site, low, high):
    return patiently(site, f"INSERT INTO t SELECT 'A', n FROM generate_series({low}, {high}) n")


def poll(site, cursor):
    return patiently(
        site, f"SET tidemark.max_lag = 0; SELECT (key->>'id')::integer FROM tidemark.changes('t', 'A', '{cursor}', 100)"
    )


def missed(site):
    """Of ten new rows, by a consumer that has got to change 10."""
    answers = [poll(site, cursor), insert(site, 101, 110) and poll(site, cursor)]
    return 0 if any(isinstance(it, str) for it in answers) else 10 - len(answers[1])


with cluster("[sites]\nA = 1\n") as (folder, sites):
    patiently(sites["A"], TABLE), insert(sites["A"], 1, 5)
    must(folder, "down"), shutil.copytree(folder, f"{folder}.copy")
    insert(site := up(folder)["A"], 6, 10)
    [(cursor,)] = patiently(site, "SELECT tidemark.feed_cursor('t', 'A')")
    if missed(site):
        not_staged("changes were missed after a plain restart")
    must(folder, "down"), shutil.rmtree(folder), os.rename(f"{folder}.copy", folder)
    put_back = missed(up(folder)["A"])
with cluster("[sites]\nA = 1\n") as (folder, sites):
    patiently(sites["A"], TABLE), load(folder, "t", "t.csv", "A,1\nA,2\nA,3\n").check_returncode()
    refilled = missed(sites["A"])
verdict(
    put_back or refilled,
    f"of 10 new rows, {put_back} were missed with no error after the folders were put back, and {refilled} in a cluster filled by load",
)

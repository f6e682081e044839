"""A prompt block with a LOCK TABLE, a claim, or plain locks on over 64 rows gets 40001 at every try, while others lock one row.

Nobody changes anything that it reads. Before the leader remembered ended locks, each of these won at its first try.

Class: promise
Promise: docs/guarantees.md: "Without faults, a block commits by its third try, if it uses the same rows each time and its
client is prompt." docs/transactions.md: "If the block wrote, its retry wins, by the third try at the latest."
Cause: crates/core/src/leader/commit/ended_locks.rs, `is_lost`, refuses the block for any conflicting lock that has ended since its
own began. Only a place in that row's line keeps such lockers away (leases.rs). A table lock and a claim have no place, a plain lock
has 64, and the refusal earns the retry no lease on the row or the table that it lost.
Right outcome: each commits by its third try.
The control's other sessions do the same without FOR UPDATE.
"""

import threading
import time

from defaults import attempt, cluster, connect, not_staged, sql, verdict

TRIES_MAX = 15
BLOCKS = {
    "LOCK TABLE": "LOCK TABLE accounts",
    "100 rows FOR UPDATE": "SELECT id FROM accounts ORDER BY id FOR UPDATE",
    "NOWAIT": "SELECT id FROM accounts WHERE id = 90 FOR UPDATE NOWAIT",
}


def post_entries(clause, stop):
    c = connect(sites["A"])
    while not stop.wait(0.001):
        sql(c, f"INSERT INTO entries SELECT id FROM accounts WHERE id = 90 {clause}")


def tries(first_statement):
    for number in range(1, TRIES_MAX + 1):
        answers = [attempt(a, "BEGIN"), attempt(a, first_statement)]
        time.sleep(0.005)
        answers += [attempt(a, "UPDATE accounts SET audits = audits + 1 WHERE id = 1"), attempt(a, "COMMIT")]
        if not (errors := {it for it in answers if isinstance(it, str)}):
            return number
        if "40001" not in errors:
            not_staged(f"{first_statement} got {errors}")
    return float("inf")


def run(clause):
    stop = threading.Event()
    others = [threading.Thread(target=post_entries, args=(clause, stop), daemon=True) for _ in range(3)]
    for thread in others:
        thread.start()
    time.sleep(0.2)
    seen = {name: [tries(text) for _ in range(3)] for name, text in BLOCKS.items()}
    stop.set()
    for thread in others:
        thread.join()
    return seen


with cluster("[sites]\nA = 1\n") as (folder, sites):
    a = connect(sites["A"])
    sql(a, "CREATE TABLE accounts (id integer PRIMARY KEY, audits integer); CREATE TABLE entries (account integer)")
    sql(a, "INSERT INTO accounts SELECT id, 0 FROM generate_series(1, 100) id")
    if max(map(max, (control := run("")).values())) > 3:
        not_staged(f"the control needed {control} tries")
    seen = run("FOR UPDATE")
verdict(max(map(max, seen.values())) > 3, f"the blocks needed {seen} tries (inf: lost {TRIES_MAX} times)")

#!/usr/bin/python3
"""A consumer follows a change feed on one connection, and another table takes the name. It went on from its `seq`, and silently missed changes.

Correct: it gets 55T04 (P30), also in a write or a block, and can then start again. A consumer whose table is still the same is not refused.
"""
from common import attempt, cluster, connect, not_staged, sql, verdict

FILL = "CREATE TABLE {0} (id int PRIMARY KEY); INSERT INTO {0} SELECT generate_series(1, 15)"
REMAKE = "DROP TABLE t; " + FILL.format("t")
ASK = "SELECT count(*) FROM tidemark.changes('t', 'A', {}, 5)"
ON, FROM_START, FIVE = ASK.format(10), ASK.format(0), [(5,)]
WRITE = f"INSERT INTO counts {ON}"
SCHEMA, ON_IN_SCHEMA = "CREATE SCHEMA s; " + FILL.format("s.t"), ON.replace("'t'", "'s.t'")
OF_NAMES = "SELECT count(*) FROM names, tidemark.changes(name, 'A', 15, 5)"
PATIENT = "SET statement_timeout = '120s'; SET tidemark.max_lag = 0"
# Each has steps, with what they must answer. A step without an answer runs on another connection.
CASES = {
    "remade": [REMAKE, (ON, "55T04"), (FROM_START, FIVE), (ON, FIVE)],
    "swapped": [FILL.format("new") + "; DROP TABLE t; ALTER TABLE new RENAME TO t", (ON, "55T04")],
    "set aside": ["ALTER TABLE t RENAME TO old; " + FILL.format("t"), (ON, "55T04")],
    "new schema": [SCHEMA, (ON_IN_SCHEMA, FIVE), "DROP SCHEMA s CASCADE; " + SCHEMA, (ON_IN_SCHEMA, "55T04")],
    "started again elsewhere": [REMAKE, (ON, "55T04"), (ON, FIVE)],
    "started again at once": [REMAKE, (f"{FROM_START}; {WRITE}", 1), (ON, FIVE)],
    "a write": [REMAKE, (WRITE, "55T04"), (WRITE, 1)],
    "a replayed block": [REMAKE, ("BEGIN; SAVEPOINT s", -1), (ON, "55T04"), ("ROLLBACK TO s", -1), (FROM_START, FIVE), (WRITE, 1), ("COMMIT", -1), (ON, FIVE)],
    "started again in a replayed block": [("BEGIN", -1), (FROM_START, FIVE), REMAKE, (f"{WRITE}; COMMIT", -1), (ON, FIVE)],
    "first read by a replay": [
        "CREATE TABLE names (name text)", ("DISCARD ALL", -1), (PATIENT, -1), ("BEGIN", -1), (OF_NAMES, [(0,)]), "INSERT INTO names VALUES ('t')",
        (f"{WRITE}; COMMIT", -1), REMAKE, (ON, "55T04"),
    ],
    "renamed and back": ["ALTER TABLE t RENAME TO away; ALTER TABLE away ADD n int; ALTER TABLE away RENAME TO t", (ON, FIVE)],
    "rolled back": [(f"BEGIN; {REMAKE}; {FROM_START}; ROLLBACK", -1), (ON, FIVE)],
    "handed on by a pool": [REMAKE, ("DISCARD ALL", -1), (ON, FIVE)],
}


def run(connection, text):
    answer = attempt(connection, text)
    if answer in ("40003", "53200", "53T01", "55T01", "55T02", "57014"):
        not_staged(f"{text} got {answer}")
    return answer


with cluster("[sites]\nA = 1\n", "--memory", "256") as (folder, sites):
    other, wrong = connect(sites["A"]), []
    sql(other, PATIENT)
    assert run(other, "CREATE TABLE counts (n bigint); " + FILL.format("t")) == 15
    for name, steps in CASES.items():
        consumer = connect(sites["A"])
        sql(consumer, PATIENT)
        for step in [(ON, FIVE), *steps]:
            if isinstance(step, str):
                assert not isinstance(answer := run(other, step), str), (step, answer)
            elif (answer := run(consumer, step[0])) != step[1]:
                wrong.append(f"{name}: {step[0]} got {answer}")
                break
        consumer.close()
    verdict(bool(wrong), "; ".join(wrong) or "it is told once, and only if the table is another")

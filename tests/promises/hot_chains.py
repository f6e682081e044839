"""P14, P22, P154: bursts of calls on a few hot rows, so that a busy leader runs them ahead, and in chains. Its leader is killed meanwhile.

Calls read one hot row and change, delete or make another, and some fail after that. Every answer must be that of a model
that runs them in position order. Chains need 10,000 calls a second, so use a release build and a quiet machine.
`--control` hides a call, and must fail.

    hot_chains.py SECONDS [--control]
"""

import collections
import contextlib
import itertools
import multiprocessing
import random
import sys
import time

from common import cluster, status, tidemark, verdict
from ledger import wait_for_voters
from pq import Connection, Error, lib

ROWS, PROCESSES, CONNECTIONS = 5, 3, 300
SCHEMA = """
CREATE TABLE hot (o text, k int, v bigint, PRIMARY KEY (o, k)); CREATE TABLE calls (o text, id bigint, PRIMARY KEY (o, id));
CREATE FUNCTION step(id bigint, kind text, one int, other int) RETURNS text LANGUAGE plpgsql AS $$
DECLARE seen bigint; seen_version bigint; made bigint;
BEGIN
    PERFORM count(*) FROM generate_series(1, 1500);
    SELECT v, _version INTO seen, seen_version FROM hot WHERE o = 'A' AND k = other;
    UPDATE hot SET v = (v * 31 + coalesce(seen, 0) + id) % 1009 WHERE o = 'A' AND k = one RETURNING v INTO made;
    IF made IS NULL THEN INSERT INTO hot VALUES ('A', one, id % 1009);
    ELSIF kind = 'delete' THEN DELETE FROM hot WHERE o = 'A' AND k = one;
    ELSIF kind = 'fail if even' AND made % 2 = 0 THEN RAISE 'even';
    END IF;
    INSERT INTO calls VALUES ('A', id);
    RETURN concat(seen, ' ', made, ' ', seen_version);
END $$"""


def client(number):
    random.seed()
    record, ids, connections = {}, itertools.count(number, PROCESSES), []
    while time.monotonic() < end:
        with contextlib.suppress(Error):
            while len(connections) < CONNECTIONS:
                connections.append(Connection(dsn))
        sent = []
        for connection in connections:
            id, one, (kind,) = next(ids), random.randrange(ROWS), random.choices(["", "delete", "fail if even"], [300, 1, 3])
            record[id] = call = [kind, one, random.randrange(ROWS) if random.random() < 0.02 else one]
            text = "SELECT step({}, '{}', {}, {})".format(id, *call)
            sent.append((connection, call, lib.PQsendQuery(connection.handle, text.encode())))
        for connection, call, is_sent in sent:
            try:
                call.append(connection.receive(is_sent)[0][2][0][0].split(" "))
            except Error as error:
                call.append(error.code)
                if error.code is None:
                    connections.remove(connection), connection.close()
    return record


def judge(record, order):
    rows, versions, committed = {}, {}, set(order)
    for id, (*_, answer) in record.items():
        if answer not in (None, "40003") and isinstance(answer, list) != (id in committed):
            yield f"P1, P4: the feed belies {id}: {answer}"
    for id in order:
        kind, one, other, answer = record[id]
        seen, made = rows.get(other, ""), (rows[one] * 31 + rows.get(other, 0) + id) % 1009 if one in rows else ""
        if isinstance(answer, list):
            # A new row's first version is known only once it has been shown.
            version = versions.setdefault(other, int(answer[2] or 0)) if other in rows else ""
            if answer != [str(seen), str(made), str(version)]:
                yield f"P14, P22: {id} was told {answer}, and not {seen, made, version}"
        if kind == "fail if even" and made != "" and made % 2 == 0:
            yield f"P14: {id} should have failed"
        rows[one] = id % 1009 if made == "" else made
        if one in versions:
            versions[one] += 1
        if kind == "delete" and made != "":
            rows.pop(one), versions.pop(one, None)


with cluster("[sites]\nA = 3\n", "--memory", "512") as (folder, sites):
    dsn, seconds, order = sites["A"]["dsn"], int(sys.argv[1]), []
    Connection(dsn).run(SCHEMA)
    end = time.monotonic() + seconds
    with multiprocessing.get_context("fork").Pool(PROCESSES) as pool:
        records = pool.map_async(client, range(PROCESSES))
        for _ in range(2):
            time.sleep(seconds / 3)
            leader = status(folder, "A")["leader"] or "A-1"
            tidemark(folder, "fault", "kill", leader), tidemark(folder, "fault", "start", leader), wait_for_voters(folder)
        record = dict(collections.ChainMap(*records.get()))
    reader = Connection(dsn)
    while page := reader.rows(
        f"SET tidemark.max_lag = 0; SELECT key->>'id' FROM tidemark.changes('calls', 'A', {len(order)}, 50000)"
    ):
        order += [int(id) for (id,) in page]
if "--control" in sys.argv:
    record.pop(order.pop(len(order) // 2))
wrong = list(judge(record, order))
errors = collections.Counter(answer for *_, answer in record.values() if not isinstance(answer, list))
verdict(wrong or not order, f"{len(wrong)} broken {wrong[:2]}; {len(order)} commits, errors {dict(errors)}")

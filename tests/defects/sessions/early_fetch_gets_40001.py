#!/usr/bin/python3
"""A transaction that is sent in one pipeline gets 40001 if it has a FETCH in it that could fail.

With NO SCROLL, FETCH ABSOLUTE fails if it goes backwards, so `Session::fetch_in_portal` (crates/session/src/session/cursors.rs) runs the calls before it, and the transaction
becomes an interactive one. interface.md says of 40001: "Never for a transaction sent in one piece", so such a client has no retry loop.
An advisory lock holds the transaction up after its FETCH, while another changes the row. A plain SELECT is the control.
"""
import importlib.util, threading, time
from common import cluster, connect, not_staged, sql, verdict

if not importlib.util.find_spec("psycopg"):
    not_staged("it needs python3-psycopg")
import psycopg


def outcome(site, reads):
    other, told = connect(site), []
    sql(other, "SELECT pg_advisory_lock(1)")

    def send():
        try:
            with psycopg.connect(site["dsn"], autocommit=True) as connection, connection.pipeline():
                for text in "BEGIN", *reads, "SELECT pg_advisory_xact_lock(2)", "SELECT pg_advisory_xact_lock(1)", "UPDATE t SET v = v + 1", "COMMIT":
                    connection.execute(text)
            told.append("committed")
        except psycopg.Error as error:
            told.append(error.sqlstate)

    (sender := threading.Thread(target=send)).start()
    while sender.is_alive() and sql(other, "SELECT pg_try_advisory_xact_lock(2)") == [(True,)]:
        time.sleep(0.02)
    sql(other, "UPDATE t SET v = v + 1")
    sql(other, "SELECT pg_advisory_unlock(1)")
    sender.join()
    return told[0]


with cluster("[sites]\nA = 1\n", "--memory", "128") as (_, sites):
    sql(connect(sites["A"]), "CREATE TABLE t (port text PRIMARY KEY, v int) WITH (tidemark.owner_column = port); INSERT INTO t VALUES ('A', 0)")
    if (control := outcome(sites["A"], ["SELECT v FROM t"])) != "committed":
        not_staged(f"the control got {control}")
    told = [outcome(sites["A"], ["DECLARE c NO SCROLL CURSOR FOR SELECT v FROM t", f"FETCH {way} FROM c"]) for way in ("ALL", "ABSOLUTE 1")]
    verdict(any(one not in ("committed", "0A000") for one in told), f"with FETCH ALL: {told[0]}; with FETCH ABSOLUTE: {told[1]}")

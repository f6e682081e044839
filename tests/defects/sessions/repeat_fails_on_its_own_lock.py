#!/usr/bin/python3
"""A repeat cannot get the advisory lock of its own first attempt, and hears `false`, a timeout, a cancel or a deadlock. The first then commits.

Promise: once a transaction may have taken effect, its client is told that it did, or 40003 (P6). Other ids and roles must hear what they always did.
"""
import itertools
from concurrent.futures import ThreadPoolExecutor, wait
import psycopg2
from common import ONE_SITE, attempt, cluster, connect, sql, verdict

ADD, numbers, wrong = "INSERT INTO log VALUES (1)", itertools.count(1), []


def session(id, setting="", **login):
    """Each text that begins a transaction goes under the id."""

    class Named(psycopg2.extensions.cursor):
        def execute(self, text):
            is_first = self.connection.get_transaction_status() == psycopg2.extensions.TRANSACTION_STATUS_IDLE and text != "ROLLBACK"
            super().execute(f"SET tidemark.request_id = '{id}'; " * is_first + text)

    sql(client := connect(site, **login), f"SET statement_timeout = '60s'; {setting}")
    client.cursor_factory = Named
    return client


def cancelled(client, text):
    """A cancel that comes before the leader has answered speaks only for itself, so each try waits longer."""
    for seconds in 0.1, 1, 10:
        running = pool.submit(attempt, client, text)
        while not wait([running], seconds).done:
            client.cancel()
        if running.result() != "57014":
            break
        sql(client, "ROLLBACK")
    return running.result()


def timed_out(id, text, due):
    """The same holds for a timeout."""
    for timeout in "100ms", "1s", "10s":
        if (told := attempt(session(id, f"SET statement_timeout = '{timeout}'"), text)) == due:
            break
    expect(f"a statement timeout in {text}", told, due)


def expect(what, told, *due):
    wrong.extend([f"{what} got {told}"] * (told not in due))


with cluster(ONE_SITE, "--memory", "128") as (_, sites), ThreadPoolExecutor() as pool:
    sql(admin := connect(site := sites["A"]), "SET statement_timeout = '60s'; CREATE TABLE log (n int)")
    sql(admin, "CREATE ROLE clerk LOGIN PASSWORD 'secret'; GRANT tidemark_writer TO clerk")
    brief = "SET lock_timeout = '20ms'"
    for function, begin in itertools.product(["advisory_lock", "advisory_xact_lock"], ["BEGIN; ", ""]):
        id = next(numbers)
        take, probe = f"SELECT pg_{function}({id})", f"SELECT pg_try_{function}({id})"
        sql(first := session(id), f"BEGIN; {take}"), sql(first, ADD)
        # Another lock, which changes the holder's row.
        sql(first, f"SELECT pg_advisory_lock({id}, 0)"), sql(first, f"SELECT pg_advisory_unlock({id}, 0)")
        for text, plain in (begin + take, "55P03"), (begin + probe, [(False,)]):
            expect(f"a repeat's {text}", attempt(session(id, brief), text), "40003")
            expect(f"another id's {text}", attempt(session(f"other {text}", brief), text), plain)
        expect("another role", attempt(session(id, brief, user="clerk", password="secret"), begin + take), "55P03")
        timed_out(id, begin + take, "40003")
        expect("the first attempt", attempt(first, "COMMIT"), -1)
        expect("a later repeat", attempt(session(id, brief), f"BEGIN; {take}"), "55T05")

    take = "BEGIN; SELECT pg_advisory_xact_lock(100)"
    sql(first := session("cancel"), take)
    expect("a cancelled repeat", cancelled(session("cancel"), take), "40003")
    # Once the first has failed, a third session's lock gives the plain error.
    sql(first, "ROLLBACK"), sql(admin, "SELECT pg_advisory_lock(100)")
    expect("a repeat after a rollback", attempt(session("cancel", brief), take), "55P03")

    # Both share a lock, and then want it alone. Whichever is chosen to fail, the other commits.
    def upgrade(client):
        told = attempt(client, "SELECT pg_advisory_xact_lock(200)")
        return [told, attempt(client, "ROLLBACK" if isinstance(told, str) else f"{ADD}; COMMIT")][0]

    both = [session("deadlock"), session("deadlock")]
    [sql(client, "BEGIN; SELECT pg_advisory_xact_lock_shared(200)") for client in both]
    expect("a deadlock", [told for told in pool.map(upgrade, both) if isinstance(told, str)], ["40003"])

    # The first has committed, and a third session has the lock.
    text = f"SELECT pg_advisory_lock(300); {ADD}; SELECT pg_advisory_unlock(300)"
    sql(session("committed"), text), sql(admin, "SELECT pg_advisory_lock(300)")
    timed_out("committed", text, "55T05")
    verdict(bool(wrong), "; ".join(wrong) or "no repeat was told that it had failed")

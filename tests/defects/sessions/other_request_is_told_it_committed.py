#!/usr/bin/python3
"""A request under a used id begins like the first, but is another, and fails before it reaches the leader. It is told 55T05.

Promises: other statements or parameters under a used id get 55T06 (P75), and a true repeat is still recognised (P74).
"""
import importlib.util
from common import ONE_SITE, attempt, cluster, connect, not_staged, sql, verdict

if not importlib.util.find_spec("psycopg"):
    not_staged("it needs python3-psycopg")
import psycopg

FIRST, SECOND = ("INSERT INTO log VALUES (1)", None), "INSERT INTO log (n) VALUES (%s)"
# An id once knew only its first 15 statements.
MANY = [(f"INSERT INTO log VALUES ({number})", None) for number in range(20)]


def pipeline(site, id, *statements):
    with psycopg.connect(site["dsn"], autocommit=True) as connection:
        connection.execute("SET statement_timeout = '60s'")
        try:
            with connection.pipeline():
                for text, values in [(f"SET tidemark.request_id = '{id}'", None), *statements]:
                    connection.execute(text, values)
        except psycopg.Error as error:
            return error.sqlstate or "aborted"
    return "done"


with cluster(ONE_SITE, "--memory", "128") as (_, sites):
    site = sites["A"]
    admin, wrong = connect(site), []
    sql(admin, "SET statement_timeout = '60s'")
    sql(admin, "CREATE TABLE log (n int); CREATE TABLE stock (free int); INSERT INTO stock VALUES (1)")

    def expect(what, got, due):
        if got != due:
            wrong.append(f"{what}: {got}")

    string = lambda text: attempt(admin, f"SET tidemark.request_id = 'string'; {text}")
    whole = "SELECT 1 / free FROM stock; UPDATE stock SET free = 0"
    expect("a string and its repeat", [string(whole), string(whole)], [1, 1])
    expect("its first statement alone", string("SELECT 1 / free FROM stock"), "55T06")

    expect("a pipeline", pipeline(site, "short", FIRST, (SECOND, ["2"])), "done")
    expect("a long one", pipeline(site, "long", *MANY, (SECOND, ["2"])), "done")
    expect("a value that cannot be read", pipeline(site, "short", FIRST, (SECOND, ["x"])), "55T06")
    expect("another table", pipeline(site, "short", FIRST, ("INSERT INTO missing VALUES (2)", None)), "55T06")
    expect("another table at the end", pipeline(site, "long", *MANY, ("INSERT INTO missing VALUES (2)", None)), "55T06")
    expect("another value at the end", pipeline(site, "long", *MANY, (SECOND, ["x"])), "55T06")
    expect("a SET that fails", pipeline(site, "short", FIRST, ("SET statement_timeout = 'x'", None)), "22023")
    expect("a string with such a SET", string("SELECT 1 / free FROM stock; SET statement_timeout = 'x'"), "22023")
    for last, due in (MANY[17][0], "55T05"), ("DELETE FROM log", "55T06"):
        texts = "; ".join(text for text, _ in MANY[:17])
        expect(f"a block up to {last}", attempt(admin, f"SET tidemark.request_id = 'long'; BEGIN; {texts}; {last}"), due)
        sql(admin, "ROLLBACK")
    sql(admin, "ALTER TABLE log RENAME n TO m")
    expect("the repeat", pipeline(site, "short", FIRST, (SECOND, ["2"])), "done")
    expect("the long repeat", pipeline(site, "long", *MANY, (SECOND, ["2"])), "done")
    expect("the rows", sql(admin, "SELECT count(*) FROM log"), [(23,)])
    verdict(bool(wrong), "; ".join(wrong) or "every request was recognised")

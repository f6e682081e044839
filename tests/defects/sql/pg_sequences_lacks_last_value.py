#!/usr/bin/python3
"""`pg_sequences.last_value` is always NULL. In PostgreSQL that means that the sequence has given no value (P92, P93)."""
from common import attempt, cluster, connect, sql, verdict

LAST, OWN = "SELECT last_value FROM pg_sequences WHERE sequencename = 's'", "SELECT last_value FROM s"

with cluster("[sites]\nA = 1\n", "--memory", "128") as (_, sites):
    sql(client := connect(sites["A"]), "SET statement_timeout = '60s'; CREATE SEQUENCE s")
    wrong = [] if (told := attempt(client, LAST)) == [(None,)] else [f"before a draw it was {told}"]
    for change, is_called in ("nextval('s')", True), ("setval('s', 5000)", True), ("setval('s', 9000, false)", False):
        sql(client, f"SELECT {change}")
        wrong += [f"after {change} it was {told}"] if (told := attempt(client, LAST)) != (sql(client, OWN) if is_called else [(None,)]) else []
    # PostgreSQL reads the counter at each fetch. A loop that reads only names may set each sequence.
    for query, due in (LAST, [[(20000,)], "0A000"]), ("SELECT sequencename FROM pg_sequences", [[("s",)]]):
        for text in "BEGIN", f"DECLARE c CURSOR FOR {query}", "SELECT setval('s', 20000)":
            sql(client, text)
        wrong += [f"a cursor for {query} gave {told}"] if (told := attempt(client, "FETCH 1 c")) not in due else []
        sql(client, "ROLLBACK")
    sql(client, """CREATE SCHEMA "Odd one"; CREATE SEQUENCE "Odd one"."a.b" START 7; SELECT nextval('"Odd one"."a.b"')""")
    told = attempt(client, "SELECT last_value >= 7 FROM pg_sequences WHERE sequencename = 'a.b'")
    wrong += [f"in another schema, `last_value >= 7` gave {told}"] * (told != [(True,)])
    verdict(bool(wrong), "; ".join(wrong) or "it shows the counter")

#!/usr/bin/python3
r"""Data in COPY's text format ends in a lone backslash. COPY reads `\N\` as the letter N, and `load` adds a carriage return to the value.

Correct: the backslash is dropped, as in PostgreSQL, or the data is refused.
"""
import io
from common import cluster, connect, sql, tidemark, verdict

with cluster("[sites]\nA = 1\n") as (folder, sites):
    a = connect(sites["A"])
    sql(a, "SET statement_timeout = '120s'; CREATE TABLE notes (port text, id int, note text, PRIMARY KEY (port, id))")
    for data in "A\t1\t\\N\\", "A\t2\tx\\", "A\t3\tx\\\\":
        a.cursor().copy_expert("COPY notes FROM STDIN", io.StringIO(data))
    copied = sorted(sql(a, "DELETE FROM notes RETURNING id, note"))
    with open(f"{folder}-notes", "wb") as file:
        file.write(b"port\tid\tnote\r\nA\t1\tx\\")
    is_refused = tidemark(folder, "load", "notes", file.name, "--header").returncode != 0
    loaded = sql(a, "DELETE FROM notes RETURNING note")
    is_right = copied == [(1, None), (2, "x"), (3, "x\\")] and loaded == ([] if is_refused else [("x",)])
    verdict(not is_right, f"COPY gives {copied}, and load {loaded}")

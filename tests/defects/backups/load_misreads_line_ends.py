#!/usr/bin/python3
r"""`load` takes a whole file with CR line ends for its header, or `\.` and a blank for the end of the data. It exits 0 without the rows.

Correct: it loads all the rows or fails. And a CRLF file whose last line has no line break is loaded, as COPY would.
"""
from common import cluster, connect, sql, tidemark, verdict

# Each has two rows. The name, the bytes, whether it must be loaded, and the options.
FILES = [
    ("returns.csv", b"port,id,note\rA,1,x\rA,2,y\r", False, "--header"),
    ("one_return.txt", b"port\tid\tnote\rA\t1\tx\nA\t2\ty\n", False, "--header"),
    ("blank.csv", b"A,1,x\n\\. \nA,2,y\n", False),
    ("tab.txt", b"A\t1\tx\n\\.\t\nA\t2\ty\n", False),
    ("marker_with_return.txt", b"A\t1\tx\n\\.\r\nA\t2\ty\n", False),
    ("marker_without_return.csv", b"A,1,x\r\n\\.\nA,2,y\r\n", False),
    ("unended.csv", b'port,id,"no\rte"\r\nA,1,"x\ry"\r\nA,2,y', True, "--header"),
    ("unended.txt", b"A\t1\tx\r\nA\t2\ty", True),
    ("escaped.txt", b"A\t1\tx\\\r\nA\t2\ty", True, "--format", "text"),
    ("marker.csv", b"A,1,x\r\nA,2,y\r\n\\.\r\nno row", True),
]

with cluster("[sites]\nA = 1\n") as (folder, sites):
    a, wrong = connect(sites["A"]), []
    sql(a, "SET statement_timeout = '120s'; CREATE TABLE notes (port text, id int, note text, PRIMARY KEY (port, id))")
    for name, data, must_load, *options in FILES:
        with open(f"{folder}-{name}", "wb") as file:
            file.write(data)
        code = tidemark(folder, "load", "notes", file.name, *options).returncode
        rows = sql(a, "DELETE FROM notes")
        if (must_load or code == 0) and (code, rows) != (0, 2):
            wrong.append(f"{name} exits with {code} and loads {rows} of 2 rows")
    verdict(bool(wrong), "; ".join(wrong) or "each file is loaded whole, or refused")

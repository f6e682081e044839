"""`load` gives one id to two owners, however it is typed or written, and leaves out a row of NULLs.

Class: wrong
Promise: P88 and P117.
Cause: see load_puts_one_key_at_two_sites and load_drops_lines_in_silence.
Right outcome: each load names the line and stores nothing. The controls are stored whole.
"""

import os
import threading
from pathlib import Path

from _limits import patiently, said
from defaults import cluster, connect, sql, tidemark, verdict

ID = "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"
# The id's type, the file, and the rows to be stored.
CASES = {
    "padded.csv": ("serial", 'id,port\n"007",A\n7,B\n', 0),
    "uuid.csv": ("uuid DEFAULT gen_random_uuid()", f"id,port\n{ID},A\n{ID.upper()},B\n", 0),
    "twins.pipe": ("serial", "id,port\n7,A\n7,B\n", 0),
    "control.pipe": ("serial", "id,port\n7,A\n8,B\n", 2),
    "nulls.csv": (None, "id,port\n7,A\n,\n", 0),
    "gap.csv": ("serial", "id,port\n7,A\n,\n8,B\n", 2),
}
wrong = []
with cluster("[sites]\nA = 1\nB = 1\n[links]\nA = { B = 20 }\n") as (folder, sites):
    a = connect(sites["A"])
    for n, (name, (of, text, wanted)) in enumerate(CASES.items()):
        if of:
            sql(a, f"CREATE TABLE t{n} (id {of} PRIMARY KEY, port text) WITH (tidemark.owner_column = 'port')")
            sql(a, f"ALTER TABLE t{n} SET (tidemark.accepts_ids = on)")
        else:
            sql(a, f"CREATE TABLE t{n} (id integer, port text)")
        path = Path(folder) / name
        if name.endswith(".pipe"):
            os.mkfifo(path)
            threading.Thread(target=path.write_text, args=(text,), daemon=True).start()
        else:
            path.write_text(text)
        done = tidemark(folder, "load", f"t{n}", str(path))
        rows = sum(len(patiently(sites[site], f"SELECT 1 FROM t{n} WHERE port = '{site}'")) for site in sites)
        if rows != wanted or bool(done.returncode and "line 3" in done.stderr) == bool(wanted):
            wrong.append(f"{name}: {rows} rows, {said(done)}")
verdict(bool(wrong), "; ".join(wrong) or "each was stored whole, or refused by its line")

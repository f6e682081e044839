r"""`load` reports success, but has dropped rows of NULLs, or every row below a line \. of two joined exports, and does not say so.

Class: wrong
Promise: P117, `load` "reads each line as it was saved or names it". docs/loading.md excuses it: "Blank lines are skipped, and so
are those whose fields are all empty. As in COPY, a line that is exactly `\.` ends the data."
Cause: crates/tidemark/src/commands/load: `Line::is_blank` (records.rs) holds for a line of empty fields, and only csv and tsv look below `\.`.
Right outcome: all three rows are stored, or the load stops, or it names what it has left out.
"""

import re

from _limits import load, said
from defaults import cluster, connect, failed, sql, verdict

CASES = {
    "control.csv": "1,x\n2,\n3,z\n",
    "control.txt": "1\tx\n2\ty\n3\tz\n\\.\n",
    "nulls.csv": "1,x\n,\n3,z\n",
    "nulls.txt": "1\tx\n\\N\t\\N\n3\tz\n",
    "joined.txt": "1\tx\n\\.\n2\ty\n3\tz\n\\.\n",
}
wrong = []
with cluster("[sites]\nA = 1\n") as (folder, sites):
    a = connect(sites["A"])
    for n, (name, text) in enumerate(CASES.items()):
        sql(a, f"CREATE TABLE t{n} (id integer, note text)")
        done = load(folder, f"t{n}", name, text)
        count = sql(a, f"SELECT count(*) FROM t{n}")[0][0]
        if count != 3 and "control" in name:
            failed(f"{name}: {said(done)}")
        if count != 3 and not done.returncode and not re.search(r"skip|left out|ignor|line \d", said(done), re.I):
            wrong.append(f"{name}: {count} of 3 rows ({said(done)})")
verdict(bool(wrong), "; ".join(wrong) or "nothing was dropped in silence")

"""An heir is lost just after it has loaded a lost port's rows that had no copy. Every `retire --backup URL` then fails with "the 2 rows
for C from line 1 have been loaded, and have changed or moved since ... Put the file back as it was". The rows of both ports stay closed.
The only way on in the manual is to leave out --backup, which loses rows that the backup has.

Class: hang
Promise: docs/lost-port.md, "a further port is lost": "Give the same --backup: it loads what is left of both."
Cause: `load_all` (crates/tidemark/src/commands/retire/from_backup.rs:110-117) finds no rows of B in C's backup, and so loads B's own under
retire-B.progress. That has parts that were sent to C, and `send_file` refuses a job whose loaded parts now go to no site.
C is killed before it has saved that commit. With `deleted`, it has saved all, but an administrator had deleted both rows, which fails
alike: there `has_any` takes "none is left" for "none has come", so a fix must not bring them back. With `control`, C has saved its load.
"""

import os
import signal
import subprocess
import sys

from _continuous import await_bases, await_saved, store
from _limits import must, patiently
from _lost import UNACCEPTED
from defaults import BIN, cluster, connect, not_staged, sql, tidemark, verdict

CLUSTER = """[sites]\nA = 1\nB = 1\nC = 1\nD = 1\n[links]\nA = { B = 5, C = 5, D = 5 }\nB = { C = 5, D = 5 }\nC.D = 5\n[backup]\nto = "%s"\n"""
WRITE = "INSERT INTO payments SELECT 'C', count(*) FROM payments WHERE port = 'C'"

with store() as (_, url), cluster(CLUSTER % url, "--memory", "256") as (folder, sites):
    sql(b := connect(sites["B"]), "CREATE TABLE payments (port text, n int, PRIMARY KEY (port, n))")
    sql(b, "INSERT INTO payments VALUES ('B', 1), ('B', 2)"), await_saved(url, b), must(folder, "fault", "kill", "B")
    must(folder, *(retire := ["retire", "B", "--heir", "C", "--yes", "--lost"]), "--give-up-saved-writes")
    await_bases(url, connect(sites["C"]), WRITE)
    loading = subprocess.Popen([BIN, *retire, "--backup", url, "--dir", folder], stdout=subprocess.PIPE, text=True)
    any(line.startswith("Loaded 2 rows") for line in loading.stdout) or not_staged("nothing was loaded")
    if "deleted" in sys.argv:
        patiently(sites["C"], UNACCEPTED + "DELETE FROM payments WHERE port = 'B'")
    if sys.argv[1:]:
        await_bases(url, connect(sites["C"]), WRITE)
    os.kill(sites["C"]["nodes"][0]["pid"], signal.SIGKILL), loading.terminate(), loading.wait()
    runs = [tidemark(folder, "retire", "C", "--heir", "A", "--yes", "--lost", "--backup", url, "--accept") for _ in range(2)]
    rows = patiently(sites["A"], "SELECT n FROM payments WHERE port = 'B' ORDER BY n", 3)
right = [(1,), (2,)] * ("deleted" not in sys.argv)
error = runs[-1].stderr.partition("error:")[2].strip()
verdict(bool(error) or rows != right, f"the runs exit with {[it.returncode for it in runs]}, and the heir has {rows}. {error}")

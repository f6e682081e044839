#!/usr/bin/python3
"""`retire --backup URL` leaves out what the lost port has saved, if a healthy port's backup is behind.

`extract_sites` (crates/tidemark/src/commands/backup/continuous/lost_port.rs) needs a position that every site has saved, and otherwise warns and goes
back to one. The port's later rows and request ids are lost. A table that has a copy keeps its later writes, so a repeat takes effect twice.
docs/continuous-backups.md: "The others, and the request ids, come from the port's last saved second." Refusing to retire passes too.
"""

import glob
import os
import shutil
import tempfile
import time

from common import attempt, cluster, connect, failed, not_staged, sql, tidemark, verdict

SELL = "SET LOCAL tidemark.request_id = 'sale'; UPDATE copied SET sold = sold + 1 WHERE o = 'B'"


def await_saved(connection, names):
    """A segment's name ends in the position through which it is complete."""
    position, deadline = sql(connection, "SHOW tidemark.position")[0][0], time.monotonic() + 30
    while not all(any(it.rsplit("_", 1)[1] >= position for it in glob.glob(f"{tmp}/store/*/{name}/*/log/*")) for name in names):
        if time.monotonic() > deadline:
            not_staged("the write was not saved")
        time.sleep(0.1)
    time.sleep(0.3)


with tempfile.TemporaryDirectory() as tmp:
    toml = f"""[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = {{ B = 5, C = 5 }}\nB = {{ C = 5 }}\n[copies.copied]\nB = ["A"]
               [backup]\nto = "file://{tmp}/store"\n"""
    with cluster(toml) as (folder, sites):
        a, b = connect(sites["A"]), connect(sites["B"])
        sql(
            a,
            "CREATE TABLE plain (o text, id int, PRIMARY KEY (o, id)); CREATE TABLE copied (o text, id int, sold int, PRIMARY KEY (o, id))",
        )
        sql(b, "INSERT INTO plain VALUES ('B', 1); INSERT INTO copied VALUES ('B', 1, 0)")
        await_saved(b, "ABC")
        # From here on C cannot write to the store.
        (of_c,) = glob.glob(f"{tmp}/store/*/C")
        os.rename(of_c, f"{tmp}/of_c")
        try:
            open(of_c, "x").close()
        except FileExistsError:
            not_staged("C has made its folder again")
        sql(b, "INSERT INTO plain VALUES ('B', 2)")
        sql(b, SELL)
        await_saved(b, "AB")
        tidemark(folder, "fault", "kill", "B").check_returncode()
        time.sleep(4)
        # The operator sees all that each site has saved.
        shutil.copytree(f"{tmp}/store", f"{tmp}/seen", ignore=shutil.ignore_patterns("C", "*#*"))
        os.rename(f"{tmp}/of_c", of_c.replace(f"{tmp}/store", f"{tmp}/seen"))
        retired = tidemark(folder, "retire", "B", "--heir", "A", "--backup", f"file://{tmp}/seen", "--yes", "--accept")
        print(retired.stdout, retired.stderr)
        if retired.returncode:
            if "nothing has been changed" in retired.stderr and "C has saved" in retired.stderr.split("error:")[-1]:
                verdict(False, "the retirement is refused")
            failed("the retirement failed")
        rows = attempt(a, "SELECT id FROM plain WHERE o = 'B' ORDER BY id")
        attempt(a, SELL)
        sold = attempt(a, "SELECT sold FROM copied WHERE o = 'B'")
        verdict(
            (rows, sold) != ([(1,), (2,)], [(1,)]),
            f"of the saved rows 1 and 2 the heir has {rows}, and one sale and its repeat have sold {sold}",
        )

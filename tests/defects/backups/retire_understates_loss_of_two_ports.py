"""Of two lost ports, C had stopped saving long before. `retire C D --backup URL` says that C's rows are whole up to D's last position.

Class: wrong
Promise: docs/lost-port.md, step 2: "See what would be kept and lost". The command says "all since P is lost", but a sale from before P is lost too.
Cause: crates/archive/src/inventory/salvage.rs gives the Choice the LATEST lost port's position, and the manifest and retire/losses.rs
  show that one for every owner.
Right outcome: for C's rows it names C's own end.
"""

import itertools
import re

from _continuous import await_saved, position, said, store, store_down_for
from _limits import must, patiently
from defaults import cluster, connect, failed, not_staged, sql, tidemark, verdict

LINKS = "".join(f"{a}.{b} = 10\n" for a, b in itertools.combinations("ABCD", 2))
CLUSTER = f'[sites]\nA = 1\nB = 1\nC = 1\nD = 1\n[links]\n{LINKS}[backup]\nto = "%s"\n'

with store() as (path, url), cluster(CLUSTER % url) as (folder, sites):
    sql(c := connect(sites["C"]), "CREATE TABLE t (o text, k int, PRIMARY KEY (o, k))")
    saved = await_saved(url, c)
    with store_down_for(path, "C"):
        sql(c, "INSERT INTO t VALUES ('C', 1)")
        sold = position(c)
        sql(d := connect(sites["D"]), "INSERT INTO t VALUES ('D', 1)")
        while await_saved(url, d, "--without", "C") <= sold:
            sql(d, "UPDATE t SET k = k + 1 WHERE o = 'D'")
        must(folder, "fault", "kill", "C", "D")
    done = tidemark(folder, "retire", "C", "D", "--heir", "A", "--backup", url, "--yes", "--lost", "--accept")
    if done.returncode:
        failed(said(done))
    if patiently(sites["A"], "SELECT k FROM t WHERE o = 'C'") != []:
        not_staged("the sale was saved")
since = dict(re.findall(r"rows of (\w): from the backup, so all since (\S+)", said(done)))
verdict(
    not saved <= since["C"] < sold < since["D"],
    f"C had saved {saved}, and lost a sale at {sold}; told that all is lost since {since}",
)

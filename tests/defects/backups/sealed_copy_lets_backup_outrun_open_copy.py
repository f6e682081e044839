"""After a second loss, a late `retire --backup URL` keeps half of a transaction, and does not warn that the backup has more.

C is lost, and while its rows are being gathered so is B, which shares a group with it. B's last booking has reached its backup, but no
copy. The first `retire B` reads no backup, so the copy of `bookings` opens as it is. The next loads `slots` past the end of that copy.

Class: wrong
Promise: docs/continuous-backups.md: no transaction is loaded of which an open copy lacks its part.
Cause: the backup was read as far as the furthest survivor was thought to have got, and a sealed copy hid that.
Right outcome: both tables have the same bookings, there is a warning, and the repeat runs.
"""

import subprocess
import threading
import time

from _continuous import await_saved, becomes, store
from _limits import must, patiently, said
from defaults import BIN, cluster, connect, not_staged, sql, status, tidemark, verdict

CLUSTER = """[sites]\nA = 1\nB = 1\nC = 1\nD = 1\nE = 1
[links]\nA = { B = 5, C = 5, D = 5, E = 5 }\nB = { C = 5, D = 5, E = 5 }\nC = { D = 5, E = 5 }\nD.E = 5
[backup]\nto = "%s"\n[groups]\nPOOL = ["A", "B", "C"]\n[copies.bookings]\nB = ["A"]\n[copies.notes]\nC = ["A"]\n"""
BOOK = "SET tidemark.request_id = 'r{0}'; INSERT INTO bookings VALUES ('B', {0}); INSERT INTO slots VALUES ('B', {0})"
ROWS = "SELECT n FROM {} WHERE port = 'B' ORDER BY n"
# Earlier releases read no backup unless they are given one.
UNREAD = [it for it in ["--give-up-saved-writes"] if it in subprocess.getoutput(f"{BIN} retire --help")]


def is_filling():
    return (status(folder, "A")["nodes"][0].get("placement", {}).get("change") or {}).get("stage", "").lower() == "fill"


with store() as (_, url), cluster(CLUSTER % url, "--memory", "256") as (folder, sites):
    tables = (f"CREATE TABLE {it} (port text, n int, PRIMARY KEY (port, n));" for it in ("bookings", "slots", "notes"))
    patiently(sites["B"], "".join(tables))
    b, c = connect(sites["B"]), connect(sites["C"])
    for first in range(0, 100000, 20000):
        sql(c, f"INSERT INTO notes SELECT 'C', n FROM generate_series({first}, {first + 19999}) n")
    sql(b, BOOK.format(1)), await_saved(url, b), must(folder, "fault", "kill", "C")
    words = ["retire", "C", "--heir", "E", "--yes", "--lost", "--timeout", "12", *UNREAD]
    (retiring := threading.Thread(target=tidemark, args=[folder, *words])).start()
    becomes(is_filling, 30, 0.02) or not_staged("the gathering never stood at `fill`")
    must(folder, "fault", "partition", "B", "rest"), time.sleep(3)
    sql(b, BOOK.format(2)), await_saved(url, b, *(f"--without={it}" for it in "ACDE"))
    must(folder, "fault", "kill", "B"), retiring.join()
    is_filling() or not_staged("the gathering did not wait for B")
    told = said(must(folder, *(retire := ["retire", "B", "--heir", "D", "--yes", "--lost"]), *UNREAD))
    patiently(sites["D"], "DELETE FROM bookings WHERE port = 'B' AND n = 9", 10) == 0 or not_staged(f"the copy is closed: {told}")
    patiently(sites["D"], ROWS.format("bookings")) == [(1,)] or not_staged("the second booking has reached the copy")
    has_warned = "past the other sites" in said(must(folder, *retire, "--backup", url))
    must(folder, *retire, "--backup", url, "--accept")
    rows = [patiently(sites["D"], "SET tidemark.max_lag = 0; " + ROWS.format(it)) for it in ("bookings", "slots")]
    repeat = patiently(sites["D"], BOOK.format(2))
verdict(
    (rows, has_warned, repeat) != ([[(1,)], [(1,)]], True, 1),
    f"the heir has the bookings and slots {rows}, the repeat got {repeat}, and `retire` warned: {has_warned}",
)

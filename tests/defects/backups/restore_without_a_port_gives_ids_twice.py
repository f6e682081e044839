"""After `restore URL --without B` and `--accept`, B draws ids that restored rows already have, so one primary key is in two rows.

Class: wrong
Promise: P88 "With the owner outside the key, no two sites use one id", P89 "A sequence gives no value twice, whatever fails", and
  docs/sequences.md "a restore goes on after the values of its backup".
Cause: crates/tidemark/src/commands/backup/continuous/seeding.rs `fill` restores B's counter of the sequence as of the end of B's backup, beside
  the other sites' later rows. Those hold ids that B drew later: here a group's booking that B made and A has updated. `begin_new_history`
  (crates/sql/src/catalog/new_history.rs) does not take away the blocks of a site that is left out. No row is wrong at the time of `--accept`.
Right outcome: B's next ids differ from all that the restored rows have, or its insert is refused.
"""

import contextlib

from _continuous import await_saved, is_saved, position, restored, said, store, store_down_for
from _limits import must, patiently
from defaults import cluster, connect, failed, not_staged, sql, tidemark, verdict

CLUSTER = '[sites]\nA = 1\nB = 1\n[links]\nA = { B = 10 }\n[groups]\nG = ["A", "B"]\n[backup]\nto = "%s"\n'


def bookings(is_down):
    with store() as (path, url), cluster(CLUSTER % url) as (folder, sites):
        a, b = connect(sites["A"]), connect(sites["B"])
        sql(a, "CREATE TABLE bookings (id bigserial PRIMARY KEY, port text, note text) WITH (tidemark.owner_column = 'port')")
        if not is_saved(url, position(a)):
            not_staged("nothing was saved")
        with store_down_for(path, "B") if is_down else contextlib.nullcontext():
            sql(b, "INSERT INTO bookings (port, note) VALUES ('G', 'made')")
            sql(a, "UPDATE bookings SET note = 'confirmed' WHERE port = 'G'")
            await_saved(url, a, *["--without", "B"] * is_down)
            tidemark(folder, "down")
        with restored(url, "--without", "B") as (done, new, sites):
            if not sites:
                failed(said(done))
            if done.returncode:
                must(new, "restore", "--accept")
            b = sites["B"]
            if patiently(b, "SELECT note FROM bookings WHERE port = 'G'") != [("confirmed",)]:
                not_staged("A's write was not restored")
            patiently(b, "SET tidemark.request_id = 'x'; INSERT INTO bookings (port, note) VALUES ('B', 'another customer')")
            rows = patiently(b, "SELECT id, port, note FROM bookings WHERE port IN ('B', 'G')")
            return rows if isinstance(rows, list) else not_staged(rows)


control = bookings(False)
if len({row[0] for row in control}) != 2:
    not_staged(f"with a whole backup: {control}")
rows = bookings(True)
verdict(len({row[0] for row in rows}) < len(rows), f"the table has {rows}")

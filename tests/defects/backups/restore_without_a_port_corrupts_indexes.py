"""After `restore URL --without B` and `--accept`, a group's indexes disagree with its rows: queries answer wrongly, and UNIQUE lets a box be sold twice.

Class: wrong
Promise: P84 "An index never changes an answer, while it is built or after", and P82 "UNIQUE hold[s] at every position, across a group's members too".
Cause: crates/archive/src/merge.rs `restore` merges rows and index entries as unrelated keys. B changes an indexed column after its backup has
  ended, and A then updates the same row. A's version of the row is restored, with B's value in it, but B's changes to the index are not.
  Neither continuous/seeding.rs `fill` nor backup/unaccepted.rs `accept` mends the indexes, as `retire` does (retire/indexes.rs).
  The schema never changes here, and the restored rows themselves break no constraint, so an operator who looks at them finds nothing to mend.
Right outcome: once the rows are accepted, a query gives the same rows with and without an index, and a second row with a used value gets 23505.
"""

import contextlib

from _continuous import await_saved, is_saved, position, restored, said, store, store_down_for
from defaults import attempt, cluster, connect, failed, not_staged, sql, tidemark, verdict

CLUSTER = '[sites]\nA = 1\nB = 1\n[links]\nA = { B = 10 }\n[groups]\nG = ["A", "B"]\n[backup]\nto = "%s"\n'


def faults(is_down):
    with store() as (path, url), cluster(CLUSTER % url) as (folder, sites):
        a, b = connect(sites["A"]), connect(sites["B"])
        sql(a, "CREATE TABLE slots (pool text, n integer, box text, note text, PRIMARY KEY (pool, n), UNIQUE (pool, box))")
        sql(a, "INSERT INTO slots SELECT 'G', n, 'old' || n, '' FROM generate_series(1, 2000) n")
        if not is_saved(url, position(a)):
            not_staged("nothing was saved")
        with store_down_for(path, "B") if is_down else contextlib.nullcontext():
            sql(b, "UPDATE slots SET box = 'new' WHERE pool = 'G' AND n = 1")
            sql(a, "UPDATE slots SET note = 'loaded' WHERE pool = 'G' AND n = 1")
            await_saved(url, a, *["--without", "B"] * is_down)
            tidemark(folder, "down")
        with restored(url, "--without", "B") as (done, new, sites):
            if not sites:
                failed(said(done))
            if done.returncode and tidemark(new, "restore", "--accept").returncode:
                return []
            a, found = connect(sites["A"]), []
            rows = sql(a, "SELECT n, box, note FROM slots WHERE pool = 'G' ORDER BY n")
            if rows[0] != (1, "new", "loaded"):
                not_staged(f"A's write was not restored: {rows[0]}")
            for box in "new", "old1":
                answer = attempt(a, f"SELECT n, box, note FROM slots WHERE pool = 'G' AND box = '{box}'")
                if answer != [row for row in rows if row[1] == box]:
                    found.append(f"WHERE box = '{box}' gives {answer}")
            if attempt(a, "INSERT INTO slots VALUES ('G', 9999, 'new', '')") != "23505":
                found.append("a second row with box 'new' is committed under UNIQUE (pool, box)")
            return found


if control := faults(False):
    not_staged(f"with a whole backup: {control}")
found = faults(True)
verdict(bool(found), "; ".join(found) or "the indexes agree with the rows")

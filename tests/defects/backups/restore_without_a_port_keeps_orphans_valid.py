"""After `restore URL --without B`, another port's rows have no parent, are open to writers at once, and the foreign key is still called valid.

Class: wrong
Promise: P83 "A foreign key holds at every position, across owners too". docs/backups.md, to which `--without` refers: "A foreign key whose parents
  may be missing comes back as NOT VALID".
Cause: crates/tidemark/src/commands/backup/continuous/seeding.rs `fill` copies the catalog as it is, and closes only B's rows and its groups'.
  The orphans are A's, so the operator is not told to look at them. A restore from a folder handles this, in backup/schema.rs `foreign_key`.
  Unlike in restore_without_a_port_breaks_constraints, the schema never changes, and B's own rows break nothing.
Right outcome: the key is NOT VALID, or the restore names it, or the acceptance is refused.
"""

import contextlib

from _continuous import await_saved, becomes, is_saved, position, restored, said, store, store_down_for
from defaults import attempt, cluster, connect, failed, not_staged, sql, tidemark, verdict

CLUSTER = '[sites]\nA = 1\nB = 1\n[links]\nA = { B = 10 }\n[copies.voyages]\nB = ["A"]\n[backup]\nto = "%s"\n'


def unreported_orphans(is_down):
    with store() as (path, url), cluster(CLUSTER % url) as (folder, sites):
        a, b = connect(sites["A"]), connect(sites["B"])
        sql(a, "CREATE TABLE voyages (port text, n integer, PRIMARY KEY (port, n))")
        sql(
            a,
            "CREATE TABLE legs (port text, n integer, owner text, voyage integer, PRIMARY KEY (port, n), CONSTRAINT has_voyage FOREIGN KEY (owner, voyage) REFERENCES voyages)",
        )
        if not is_saved(url, position(a)):
            not_staged("nothing was saved")
        with store_down_for(path, "B") if is_down else contextlib.nullcontext():
            sql(b, "INSERT INTO voyages VALUES ('B', 1)")
            if not becomes(lambda: attempt(a, "INSERT INTO legs VALUES ('A', 1, 'B', 1)") == 1, 10):
                not_staged("the child was refused")
            await_saved(url, a, *["--without", "B"] * is_down)
            tidemark(folder, "down")
        with restored(url, "--without", "B") as (done, new, sites):
            if not sites:
                failed(said(done))
            accepted = tidemark(new, "restore", "--accept") if done.returncode else done
            if accepted.returncode or "has_voyage" in said(done) + said(accepted):
                return []
            a = connect(sites["A"])
            if sql(a, "SELECT convalidated FROM pg_constraint WHERE conname = 'has_voyage'") != [(True,)]:
                return []
            parents = sql(a, "SELECT port, n FROM voyages WHERE port = 'B'")
            return [row for row in sql(a, "SELECT * FROM legs WHERE port = 'A'") if row[2:] not in parents]


if control := unreported_orphans(False):
    not_staged(f"with a whole backup: {control}")
orphans = unreported_orphans(True)
verdict(bool(orphans), f"rows with no parent under a valid key, of which nothing has warned: {orphans}")

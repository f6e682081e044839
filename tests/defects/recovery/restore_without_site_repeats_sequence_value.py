"""After `restore URL --without B` and `--accept`, B's sequence gives again a booking number that B had given and that a restored
row of A refers to, if B drew more than half of its block after its last save.

Class: wrong
Promise: docs/sequences.md: "No value is given twice, whatever fails". docs/continuous-backups.md says only that "the site
skips half of its block of each sequence, and at least a million values".
Cause: crates/tidemark/src/commands/backup/unsaved_values.rs, `last_skipped`, guesses how far the site has got, and leaves it
the rest of its old block.
Right outcome: B's next numbers are none that it has given, or it gets `2200H`.
The control's sequence is drawn only a thousand times.
"""

from _continuous import is_saved, position, restored, said, store, store_down_for
from _takeover import patiently
from defaults import cluster, connect, not_staged, sql, tidemark, verdict

COUNTS = {"control": 1000, "numbers": 2_000_000}

with (
    store() as (path, url),
    cluster(f'[sites]\nA = 1\nB = 1\n[links]\nA.B = 10\n[backup]\nto = "{url}"\n', "--memory", "256") as (folder, sites),
):
    a, b = connect(sites["A"]), connect(sites["B"])
    sql(
        a,
        "CREATE SEQUENCE control MAXVALUE 9999999; CREATE SEQUENCE numbers MAXVALUE 9999999; CREATE TABLE invoices (sequence text PRIMARY KEY, first bigint, last bigint)",
    )
    if not is_saved(url, position(a)):
        not_staged("the schema was not saved")
    with store_down_for(path, "B"):
        for name, count in COUNTS.items():
            draws = [
                sql(b, f"SELECT min(n), max(n) FROM (SELECT nextval('{name}') n FROM generate_series(1, {count // 10})) it")[0]
                for _ in range(10)
            ]
            sql(a, f"INSERT INTO invoices VALUES ('{name}', {draws[0][0]}, {draws[-1][1]})")
        if not is_saved(url, position(a), "--without", "B"):
            not_staged("A's rows were not saved")
        tidemark(folder, "down").check_returncode()
    with restored(url, "--without", "B") as (done, new, sites):
        if not sites:
            not_staged(said(done))
        tidemark(new, "restore", "--accept").check_returncode()
        given = {name: (first, last) for name, first, last in patiently(sites["A"], "SELECT * FROM invoices")}
        drawn = {name: patiently(sites["B"], f"SELECT nextval('{name}')") for name in COUNTS}
is_repeat = {name: isinstance(it, list) and given[name][0] <= it[0][0] <= given[name][1] for name, it in drawn.items()}
if is_repeat["control"]:
    not_staged(f"the control gave {given}, and then {drawn}")
verdict(is_repeat["numbers"], f"A's restored row says that B gave all of {given['numbers']}, and B now gives {drawn['numbers']}")

"""A `load` that has stopped, and is run again at a cluster restored from the continuous backup, skips the batches that the
restore has lost, and reports success.

Class: loss
Promise: docs/loading.md, "If a load stops": "Run the same command again", and "The load sends nothing, and says why, if ... it
is another cluster". docs/continuous-backups.md: `restore URL` "makes a **new** cluster".
Cause: the progress file knows a table by its `identity` in `tidemark.schema_state` (crates/sql/src/dump/state.rs), which
`begin_new_history` (catalog/new_history.rs) leaves as it was. `require_same_table` (commands/load/mod.rs) then only counts
rows, and the table's older rows make up the number.
Right outcome: the table has all the file's rows, or the load refuses and sends nothing.
The control restores a folder from the same moment, where the load is refused.
"""

from _continuous import is_saved, position, restored, said, store
from defaults import cluster, connect, not_staged, sql, tidemark, verdict

FILE, OLDER, ROWS = "[sites]\nA = 1\n", 40_000, 35_000


def write_rows(path, last):
    with open(path, "w") as file:
        file.writelines([f"A,{OLDER + number},1\n" for number in range(1, ROWS)] + [f"A,{OLDER + ROWS},{last}\n"])


with store() as (path, url):
    csv = f"{path}/../slots.csv"

    def load_again(folder, sites):
        """Its exit code, how many of the file's rows the table has, and its words."""
        done = tidemark(folder, "load", "slots", csv)
        return done.returncode, sql(connect(sites["A"]), f"SELECT count(*) FROM slots WHERE id > {OLDER}")[0][0], said(done)

    with cluster(FILE + f'[backup]\nto = "{url}"\n', "--memory", "256") as (folder, sites):
        a = connect(sites["A"])
        sql(a, "CREATE TABLE slots (port text, id integer, free integer, PRIMARY KEY (port, id))")
        sql(a, f"INSERT INTO slots SELECT 'A', id, 1 FROM generate_series(1, {OLDER}) id")
        at = position(a)
        tidemark(folder, "backup", f"{path}/../monday").check_returncode()
        write_rows(csv, "one")
        if not is_saved(url, at) or not tidemark(folder, "load", "slots", csv).returncode:
            not_staged("the load did not stop at its last line")
    write_rows(csv, 1)
    with cluster(FILE, "--memory", "256") as (folder, sites):
        tidemark(folder, "restore", f"{path}/../monday").check_returncode()
        control = load_again(folder, sites)
    if control[:2] != (1, 0):
        not_staged(f"the control gave {control}")
    with restored(url, "--until", at) as (_, folder, sites):
        code, count, words = load_again(folder, sites)
verdict(
    count != (0 if code else ROWS),
    f"load exited with {code}, and the table has {count} of the file's {ROWS} rows; it said: {words}",
)

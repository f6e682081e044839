"""After `restore URL --without B` and `--accept`, B's sequences give values that are not START + n * INCREMENT.

Class: wrong
Promise: docs/sequences.md and PostgreSQL: a sequence steps by its increment. Odd and even sequences never meet. (As restore_shifts_sequence_steps.)
Cause: crates/tidemark/src/commands/backup/unaccepted.rs, SKIP_DRAWN_VALUES, sets first_value / 2 + last_value / 2, whatever the increment.
Right outcome: the skip is a multiple of the increment.
"""

from _continuous import await_saved, restored, said, store, store_down_for
from _limits import must, patiently
from defaults import attempt, cluster, connect, failed, sql, verdict

# Each with its start, its increment and its other options. B draws most of its first block of the last two.
SEQUENCES = {
    "odd": (1, 2, ""),
    "even": (2, 2, ""),
    'other."Ten\'s"': (3, 10, ""),
    "falling": (-1, -7, ""),
    "wide": (1, 10_000_000, ""),
    "small": (1, 1, "MAXVALUE 200"),
}


def draw(name, count):
    quoted = name.replace("'", "''")
    return f"SELECT nextval('{quoted}') FROM generate_series(1, {count})"


with store() as (path, url), cluster(f'[sites]\nA = 1\nB = 1\n[links]\nA.B = 10\n[backup]\nto = "{url}"\n') as (folder, sites):
    a, b = connect(sites["A"]), connect(sites["B"])
    sql(a, "CREATE SCHEMA other")
    for name, (start, step, options) in SEQUENCES.items():
        sql(a, f"CREATE SEQUENCE {name} START {start} INCREMENT {step} {options}")
    await_saved(url, a)
    with store_down_for(path, "B"):
        given = {name: sql(b, draw(name, 51)) for name in SEQUENCES}
        sql(a, "CREATE SCHEMA later")
        await_saved(url, a, "--without", "B")
        must(folder, "down")
    with restored(url, "--without", "B") as (done, new, sites):
        sites or failed(said(done))
        must(new, "restore", "--accept")
        wrong = {}
        for name, (start, step, _) in list(SEQUENCES.items())[:-1]:
            for site in "AB":
                rows = patiently(sites[site], draw(name, 1))
                if not isinstance(rows, list) or rows[0] in given[name] or (rows[0][0] - start) % step:
                    wrong[site, name] = rows
        if (rows := attempt(connect(sites["B"]), draw("small", 1))) != "2200H":
            wrong["B", "small"] = rows
        patiently(sites["A"], "ALTER SEQUENCE small MAXVALUE 400")
        if not isinstance(rows := patiently(sites["B"], draw("small", 1)), list) or rows[0][0] <= 200:
            wrong["B", "widened"] = rows
verdict(bool(wrong), f"values off their sequences' steps, or given twice: {wrong}")

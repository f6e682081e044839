"""`load` stores each blank line of a one-column list as a row with the empty string, and reports success.

Class: wrong
Promise: docs/loading.md: `csv` is the default for "any file without tabs", and "Blank lines are skipped".
Cause: `Dialect::of` (crates/tidemark/src/commands/load/dialect.rs:129) takes `csv` only for several columns, and else guesses `text`.
`advance` (load/source.rs, `keeps_blanks`) then keeps blank lines, although the format was only a guess and `confirm` does not ask.
Right outcome: two rows, or a request for --format. The controls are the same bytes in a .csv, and the same list with CRLF.
"""

from pathlib import Path

from defaults import cluster, connect, not_staged, sql, tidemark, verdict

LIST, RIGHT = b"MSKU1234565\n\nTGHU7654320\n\n", [("MSKU1234565",), ("TGHU7654320",)]


def loaded(name, content):
    file = Path(folder).parent / name
    file.write_bytes(content)
    tidemark(folder, "load", "held_boxes (box)", file)
    return sorted(sql(a, "DELETE FROM held_boxes RETURNING box"))


with cluster("[sites]\nA = 1\n") as (folder, sites):
    a = connect(sites["A"])
    sql(a, "CREATE TABLE held_boxes (id serial PRIMARY KEY, box text NOT NULL)")
    if (controls := [loaded("a.csv", LIST), loaded("b.txt", LIST.replace(b"\n", b"\r\n"))]) != [RIGHT] * 2:
        not_staged(f"the controls gave {controls}")
    rows = loaded("boxes.txt", LIST)
verdict(rows not in ([], RIGHT), f"the table has {rows}")

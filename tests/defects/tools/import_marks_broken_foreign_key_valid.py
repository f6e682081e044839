"""`import` marks a foreign key valid although a row of the dump lacks its parent.

Class: wrong answer
Cause: it took every key on trust.
Right outcome: such a dump is refused. One whose parents are only spelt differently, or whose key is NOT VALID, goes in.
"""

from pathlib import Path

from _takeover import patiently
from defaults import cluster, tidemark, verdict

DUMP = """CREATE TABLE public.p{n} (port text NOT NULL, a {of_parent} NOT NULL, b integer NOT NULL, PRIMARY KEY (port, a, b));
CREATE TABLE public.c{n} (port text NOT NULL, id integer NOT NULL, a {of}, b integer, PRIMARY KEY (port, id));
COPY public.p{n} (port, a, b) FROM stdin;
B\t1\t1
B\t{other}\t1
\\.
COPY public.c{n} (port, id, a, b) FROM stdin;
B\t1\t1\t1
{row}
\\.
ALTER TABLE ONLY public.c{n} ADD CONSTRAINT k{n} FOREIGN KEY (port, a, b) REFERENCES public.p{n}(port, a, b) {option};
"""
# The type, or the child's and that of a parent which is spelt alike. Then the last child, the key's option, and what the refusal says.
CASES = [
    ("integer", "B 2 2 1", "", "line 9"),
    ("integer", "A 2 1 1", "", "line 9"),
    ("integer", "B 2 \\N 1", "MATCH FULL", "line 9"),
    ("numeric", "B 2 2.0 1", "", "line 9"),
    ("numeric", "B 2 10 1", "", "line 9"),
    ("text", "B 2 1.0 1", "", "line 9"),
    ("numeric(5,1) numeric", "B 2 1.25 1", "", "line 9"),
    ("real float8", "B 2 0.1 1", "", "line 9"),
    ("numeric(5,2) numeric", "B 2 1.25 1", "", None),
    ("real float8", "B 2 0.5 1", "", None),
    ("integer", "B 2 \\N 7", "", None),
    ("integer", "B 2 2 1", "NOT VALID", None),
    ("numeric", "B 2 1.00 1", "", None),
]

with cluster("[sites]\nA = 1\nB = 1\n[links]\nA = { B = 5 }\n", "--memory", "256") as (folder, sites):
    wrong = []
    for n, (of, row, option, refusal) in enumerate(CASES):
        file = Path(folder).with_name(f"{n}.sql")
        types, other = of.split(), row.split()[2] if " " in of else 5
        file.write_text(
            DUMP.format(n=n, of=types[0], of_parent=types[-1], other=other, row=row.replace(" ", "\t"), option=option)
        )
        done = tidemark(folder, "import", file, "--owner-column", f"p{n}=port", "--owner-column", f"c{n}=port")
        keys = patiently(sites["A"], f"SELECT convalidated FROM pg_constraint WHERE conname = 'k{n}'")
        is_right = refusal in done.stderr and not keys if refusal else not done.returncode and keys == [(option != "NOT VALID",)]
        wrong += [f"{of} {row} {option}: {keys} {done.stdout[-200:]} {done.stderr[-300:]}"] * (not is_right)
    verdict(bool(wrong), wrong or "no broken key is called valid")

"""`import --dry-run` passes a dump whose rows end partly in LF and partly in CRLF, and `import` then stops among the rows.

Class: promise
Promise: docs/moving.md: "The import first reads the whole file".
Cause: `check_rows` in crates/tidemark/src/commands/import/dump.rs takes both ends, and COPY only one kind.
Right outcome: both succeed, or the dry run names the line.
"""

from pathlib import Path

from defaults import cluster, tidemark, verdict

with cluster("[sites]\nA = 1\n") as (folder, _):
    path = Path(folder) / "dump.sql"
    path.write_bytes(b"CREATE TABLE public.t (id integer);\nCOPY public.t (id) FROM stdin;\n1\r\n2\n\\.\n")
    dry, real = tidemark(folder, "import", str(path), "--dry-run"), tidemark(folder, "import", str(path))
verdict(bool(real.returncode) and "line 4" not in dry.stderr, f"the dry run exits {dry.returncode}; {real.stderr.strip()}")

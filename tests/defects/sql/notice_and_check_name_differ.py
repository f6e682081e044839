"""Under `IntervalStyle = iso_8601`, `RAISE` shows an interval in the default style. And a domain's unnamed CHECK may get the name
of another domain's, where PostgreSQL adds a number.

Class: promise
Promise: docs/settings.md: "Under `iso_8601`, a statement that turns an interval into `text` or JSON gets `0A000`."
docs/types.md: "Enums, domains and composite types mean what they do in PostgreSQL 15."
Cause: `raise` (crates/sql/src/compile/step) does not note that its arguments are shown. The name is chosen within its domain.
Right outcome: PostgreSQL's texts. A refusal would also stop functions that never reach their RAISE.
"""

from defaults import cluster, connect, sql, verdict

with cluster("[sites]\nA = 1\n") as (_, sites):
    sql(a := connect(sites["A"]), "SET IntervalStyle = iso_8601")
    sql(a, "DO $$ BEGIN RAISE NOTICE '%', interval '90 minutes'; END $$")
    notice = a.notices[-1].split()[-1]
    sql(
        a,
        "CREATE DOMAIN teu AS int CHECK (VALUE > 0); ALTER DOMAIN teu RENAME TO old; CREATE DOMAIN teu AS int CHECK (VALUE > 1)",
    )
    names = [name for (name,) in sql(a, "SELECT conname FROM pg_constraint WHERE contypid <> 0 AND conname ~ '^teu' ORDER BY 1")]
verdict((notice, names) != ("PT1H30M", ["teu_check", "teu_check1"]), f"the notice had {notice}, and the checks are {names}")

"""After a sequence's bound is lowered beneath another site's block, `pg_dump` gives a `setval` that is out of bounds, so the dump does not load.

Class: promise
Promise: docs/moving.md: a dump loads into PostgreSQL.
Cause: a site's counter is not held to the sequence's bounds.
Right outcome: both sites dump A's value, which is the only one within the bounds.
"""

import re
import subprocess

from _limits import becomes, patiently
from defaults import cluster, connect, sql, verdict


def dumped(site):
    text = subprocess.run(["pg_dump", site["dsn"]], capture_output=True, text=True, check=True).stdout
    return re.search(r"setval\('public.invoices', (.*)\)", text)[1]


with cluster("[sites]\nA = 1\nB = 1\n[links]\nA = { B = 5 }\n") as (_, sites):
    a = connect(sites["A"])
    sql(a, "CREATE SEQUENCE invoices"), patiently(sites["B"], "SELECT nextval('invoices')")
    sql(a, "ALTER SEQUENCE invoices MAXVALUE 999999"), sql(a, "SELECT nextval('invoices')")
    becomes(lambda: dumped(sites["B"]) == "1, true", 30)
    values = [dumped(site) for site in sites.values()]
verdict(values != ["1, true"] * 2, f"the dumps set the sequence to {values}")

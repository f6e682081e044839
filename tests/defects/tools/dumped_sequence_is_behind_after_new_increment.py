"""After INCREMENT is raised and MAXVALUE is lowered into another site's block, `pg_dump` sets a sequence behind values that it gave.

Class: wrong
Promise: docs/moving.md: a dumped sequence goes on after every site's values.
Cause: `reached_within_bounds` looks for a site's values on the new steps, though it drew them on the old ones.
Right outcome: both sites dump the last of B's values that is within the bounds.
"""

import re
import subprocess

from _limits import becomes, patiently
from defaults import cluster, connect, sql, verdict


def dump(site):
    return subprocess.run(["pg_dump", site["dsn"]], capture_output=True, text=True, check=True).stdout


def counter(site):
    return int(re.search(r"setval\('public.invoices', (\d+)", dump(site))[1])


with cluster("[sites]\nA = 1\nB = 1\n[links]\nA = { B = 5 }\n") as (_, sites):
    a = connect(sites["A"])
    sql(a, "CREATE SEQUENCE invoices"), sql(a, "SELECT nextval('invoices')"), patiently(sites["B"], "SELECT nextval('invoices')")
    bound = sql(connect(sites["B"]), "SELECT nextval('invoices') FROM generate_series(1, 20)")[10][0]
    becomes(lambda: counter(sites["A"]) > bound, 30)
    sql(a, f"ALTER SEQUENCE invoices INCREMENT 1000 MAXVALUE {bound}")
    becomes(lambda: f"MAXVALUE {bound}" in dump(sites["B"]), 30)
    values = [counter(site) for site in sites.values()]
verdict(values != [bound] * 2, f"B has drawn {bound}, and the dumps set the sequence to {values}")

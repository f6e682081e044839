"""With no fault, a compare-and-set that has committed is answered `UPDATE 0` when it is repeated under its request id at another port.

So its client takes it for lost, and sells again.

Class: wrong
Promise: docs/forwarding.md: "The id is kept at the owner, so a repeat from any port that may write there gets the first
answer. A repeat that finds 'sold out' asks the owners whose rows it has read".
Cause: crates/core/src/run/access.rs, `is_past_version`, answers from the local copy, which has the first try's own write, and counts as no
read. So `destinations_of_reads`, `find_uses_elsewhere` and the session's `copies_relied_on` miss that owner, and nobody asks it for the id.
Right outcome: the repeat gets the first answer, or `55T05`. At another member of a group it may get `40003`.
In the control the statement compares a column of the table's own instead of `_version`.
"""

import time

from defaults import attempt, cluster, connect, not_staged, sql, verdict

TOML = """
[sites]
A = 1
B = 1
[links]
A = { B = 20 }
[groups]
G = ["A", "B"]
[accepts_writes]
A = ["B"]
[copies.sailings]
A = ["B"]
"""
CASES = [(owner, column, is_block) for column in ("revision", "_version") for owner in "AG" for is_block in (False, True)]


def sell(site, voyage, owner, column, is_block):
    connection = connect(sites[site])
    name = f"SET LOCAL tidemark.request_id = 'sale {voyage}'"
    update = f"UPDATE sailings SET free = 9, revision = 2 WHERE port = '{owner}' AND voyage = {voyage} AND {column} = 1"
    if not is_block:
        return attempt(connection, f"{name}; {update}")
    sql(connection, f"BEGIN; {name}")
    answer = attempt(connection, update)
    end = attempt(connection, "COMMIT")
    return end if isinstance(end, str) else answer


with cluster(TOML) as (folder, sites):
    a = connect(sites["A"])
    sql(a, "CREATE TABLE sailings (port text, voyage int, free int, revision int, PRIMARY KEY (port, voyage))")
    sql(a, "INSERT INTO sailings SELECT port, voyage, 10, 1 FROM unnest(ARRAY['A', 'G']) port, generate_series(0, 7) voyage")
    firsts = [sell("A", voyage, *case) for voyage, case in enumerate(CASES)]
    time.sleep(1)
    repeats = [sell("B", voyage, *case) for voyage, case in enumerate(CASES)]
if firsts != [1] * 8 or 0 in repeats[:4]:
    not_staged(f"the first tries got {firsts}, and the control's repeats {repeats[:4]}")
verdict(0 in repeats[4:], f"each first try changed 1 row; the repeats got {repeats[4:]}, and the control's {repeats[:4]}")

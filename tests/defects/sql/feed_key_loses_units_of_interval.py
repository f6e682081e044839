"""The feed's `key` spells an interval otherwise than its row does, so a consumer that compares them as texts keeps a deleted row.

Class: wrong
Promise: docs/change-feed.md: `key` is "the primary key, as an object by column name", and `new_row` is "the whole row in the same form".
Cause: a delete keeps only the stored key, in which equal intervals are the same bytes.
Right outcome: the delete's key is spelt as the row was. The control is in days already.
"""

from defaults import cluster, connect, not_staged, sql, verdict

with cluster("[sites]\nA = 1\n") as (_, sites):
    a = connect(sites["A"])
    sql(a, "CREATE TABLE tariffs (stay interval PRIMARY KEY); INSERT INTO tariffs VALUES ('1 day'), ('48 hours')")
    rows = sql(a, "SELECT row_to_json(tariffs) FROM tariffs ORDER BY stay")
    sql(a, "DELETE FROM tariffs")
    keys = sql(a, "SELECT key FROM tidemark.changes('tariffs', 'A', 0, 100) WHERE op = 'delete' ORDER BY seq")
if keys[0] != rows[0]:
    not_staged(f"the control gave {keys[0]}")
verdict(keys != rows, f"the row is {rows[1]}, and the delete's key {keys[1]}")

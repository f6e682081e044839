"""A role with no privilege reads every sequence's counter, and so the volume of sales.

Class: leak
Cause: sequences had no SELECT privilege.
Right outcome: as in PostgreSQL, its row takes SELECT, and pg_sequences shows the counter with SELECT or USAGE.
"""

from _limits import patiently
from defaults import attempt, cluster, connect, verdict

QUERIES = [
    "SELECT last_value FROM sales",
    "SELECT last_value FROM pg_sequences",
    "SELECT count(*) > 0 FROM tidemark.sequence_blocks",
    "SELECT has_sequence_privilege('sales', 'select')",
]
NOTHING, ALL = ["42501", [(None,)], [(False,)], [(False,)]], [[(1,)], [(1,)], [(True,)], [(True,)]]
CASES = [
    ("SELECT 1", NOTHING),
    ("GRANT SELECT ON SEQUENCE sales TO guest", ALL),
    ("REVOKE SELECT ON sales FROM guest", NOTHING),
    ("GRANT USAGE ON SEQUENCE sales TO guest", ["42501", [(1,)], [(True,)], [(False,)]]),
    ("REVOKE USAGE ON SEQUENCE sales FROM guest; GRANT tidemark_reader TO guest", ALL),
]

with cluster("[sites]\nA = 1\n", "--memory", "128") as (_, sites):
    a = sites["A"]
    patiently(a, "CREATE SEQUENCE sales; CREATE VIEW volume AS SELECT last_value FROM sales; CREATE USER guest PASSWORD 'guest'")
    patiently(a, "SELECT nextval('sales')"), patiently(a, "GRANT SELECT ON volume TO guest")
    guest = connect(a, user="guest", password="guest")
    for change, expected in CASES:
        patiently(a, change)
        seen = [attempt(guest, query) for query in [*QUERIES, "SELECT * FROM volume"]]
        if seen != [*expected, [(1,)]]:
            verdict(True, f"after {change}: {seen}")
    verdict(False, "a counter takes a privilege")

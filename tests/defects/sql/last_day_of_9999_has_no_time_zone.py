"""One row that is valid until 9999-12-31, the usual value for "no end", fails a whole report in a port's local time.

Cause: journal/bugs/last_day_of_9999_has_no_time_zone.md.
Right outcome: the answers of PostgreSQL 15.
"""

from defaults import attempt, cluster, connect, verdict

CASES = {
    "timestamptz '9999-12-31 00:00Z' AT TIME ZONE 'Asia/Singapore'": "9999-12-31 08:00:00",
    "timestamptz '20000-07-01 00:00Z' AT TIME ZONE 'Europe/Amsterdam'": "20000-07-01 02:00:00",
    "timestamp '9999-12-31 23:59' AT TIME ZONE 'America/New_York'": "10000-01-01 04:59:00+00",
}
with cluster("[sites]\nA = 1\n") as (_, sites):
    a = connect(sites["A"])
    wrong = {it: got for it, right in CASES.items() if (got := attempt(a, f"SELECT ({it})::text")) != [(right,)]}
verdict(bool(wrong), f"these differ: {wrong}")

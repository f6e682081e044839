"""A time inside a composite literal in a default or a view is read in UTC, and not in its author's zone, so rows get a moment
that is hours off.

Class: wrong
Promise: docs/time-zones.md: "A literal in a default, a CHECK or a view keeps the moment that it meant to its author." The rare
cases that cannot be kept get `0A000`.
Cause: crates/sql/src/compile/mod.rs, cast, calls bind_moment only if a literal's type is timestamptz or an array of it. A
composite type with such a field is passed over, so crates/sql/src/ddl/texts.rs, pin_moments, writes no offset into the stored
text.
Right outcome: every moment is 2026-12-31 16:00 in UTC, as in PostgreSQL, or the statement gets 0A000.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

MEANT = "2026-12-31 16:00:00+00"


def moment(site, definition, query):
    author, reader = connect(site), connect(site)
    sql(author, "SET TIME ZONE 'Asia/Singapore'")
    done = attempt(author, definition)
    return done if isinstance(done, str) else sql(reader, query)[0][0]


with cluster("[sites]\nA = 1\n") as (folder, sites):
    a = sites["A"]
    sql(connect(a), "CREATE TYPE call AS (berth integer, eta timestamptz)")
    control = moment(
        a, "CREATE TABLE plain (eta timestamptz DEFAULT '2027-01-01')", "INSERT INTO plain DEFAULT VALUES RETURNING eta::text"
    )
    default = moment(
        a, "CREATE TABLE calls (c call DEFAULT '(7,2027-01-01)')", "INSERT INTO calls DEFAULT VALUES RETURNING (c).eta::text"
    )
    view = moment(a, "CREATE VIEW first_call AS SELECT '(7,2027-01-01)'::call AS c", "SELECT (c).eta::text FROM first_call")
if control != MEANT:
    not_staged(f"a plain default gave {control}")
verdict(
    not {default, view} <= {MEANT, "0A000"},
    f"Singapore's midnight is {control} in a plain default, {default} in a composite one, and {view} in a view",
)

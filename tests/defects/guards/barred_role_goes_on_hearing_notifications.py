"""A role that has been barred from a site goes on hearing that site's notifications, with their payloads, and can even begin to
listen to new channels there.

Class: security
Promise: docs/roles.md: after `ALTER ROLE r SET tidemark.sites`, "a login at any other site gets 28000, and a connection that
is open there gets 42501". Its queries do. But a trigger that notifies each new row, as is usual, shows it rows that were
written after it was barred.
Cause: crates/session/src/session/listening.rs: `prepare_to_listen` and `pass_notifications_on` read the site's notifications
with no identity, so `rights_of` (executor/src/rights.rs), which checks `may_work_at`, is never asked. A replication connection
checks it in each read.
Right outcome: it hears nothing that commits after the ALTER ROLE.
The control is a role that is dropped.
"""

import contextlib
import time

import psycopg2
from defaults import attempt, cluster, connect, not_staged, sql, verdict

with cluster("[sites]\nA = 1\nB = 1\n[links]\nA = { B = 4 }\n") as (folder, sites):
    site = sites["A"]
    a = connect(site)
    sql(
        a,
        """CREATE TABLE invoices (id integer PRIMARY KEY, cents integer);
        CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_notify('invoices', row_to_json(NEW)::text); RETURN NULL; END $$;
        CREATE TRIGGER tell AFTER INSERT ON invoices FOR EACH ROW EXECUTE FUNCTION tell()""",
    )

    def heard(listener):
        with contextlib.suppress(psycopg2.Error):
            listener.poll()
        return [it.payload for it in listener.notifies]

    def run(role, change, key):
        sql(a, f"CREATE USER {role} PASSWORD 'a long secret' IN ROLE tidemark_reader")
        old, new, asking = (connect(site, user=role, password="a long secret") for _ in range(3))
        sql(old, "LISTEN invoices")
        sql(a, change)
        time.sleep(3)
        attempt(new, "LISTEN invoices")
        sql(a, f"INSERT INTO invoices VALUES ({key}, 4200)")
        time.sleep(1)
        return heard(old), heard(new), attempt(asking, "SELECT * FROM invoices")

    if any((control := run("gone", "DROP ROLE gone", 1))[:2]):
        not_staged(f"the control gave {control}")
    old, new, query = run("agent", "ALTER ROLE agent SET tidemark.sites = 'B'", 2)
verdict(bool(old or new), f"a barred role's query gave {query}; its old listener heard {old}, and a new one {new}")

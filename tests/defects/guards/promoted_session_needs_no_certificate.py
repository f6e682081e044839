"""A session that logged in with a password alone gains an administrator's rights when its role is promoted, although such a login is now refused.

Class: security
Promise: docs/secrets.md: "At a deployed node an administrator needs its password and a client certificate for its own role".
the page excuses it: "terminate a role's connections after you make it an administrator".
Cause: the certificate is checked only at login, while the role's rights are looked up for each statement.
Right outcome: the old session is ended, or is refused what only an administrator may do.
"""

import contextlib

import psycopg2
from _deployed import Deployed, addresses
from defaults import BIN, attempt, not_staged, verdict

with Deployed(BIN, f"[sites]\nA = [{addresses(1)[0]}]\n") as it:
    it.install("A-1")
    it.ask("A", "CREATE ROLE alice LOGIN PASSWORD 'a long made-up secret' IN ROLE tidemark_writer") or not_staged(it.error)
    node = it.sites["A"]["nodes"][0]

    def log_in():
        connection = psycopg2.connect(
            host=node["host"],
            port=node["port"],
            user="alice",
            password="a long made-up secret",
            dbname="tidemark",
            sslmode="require",
        )
        connection.autocommit = True
        return connection

    if (before := attempt(old := log_in(), "CREATE ROLE made SUPERUSER")) != "42501":
        not_staged(f"before the promotion: {before}")
    it.ask("A", "GRANT tidemark_admin TO alice") or not_staged(it.error)
    with contextlib.suppress(psycopg2.OperationalError):
        log_in(), not_staged("a new login needs no certificate either")
    after = attempt(old, "CREATE ROLE made SUPERUSER")
verdict(
    after == -1,
    f"with no certificate, CREATE ROLE ... SUPERUSER {'succeeded' if after == -1 else f'got {after}'}; a new login was refused",
)

"""`pg_dump` through PgBouncer succeeds without the other ports' rows, if an earlier client of the pool has run RESET tidemark.scope.

Class: wrong
Promise: docs/moving.md, "`pg_dump` sets `row_security = off`. That gives a session the scope 'all', whatever its role and the cluster have ... So a dump has
every acknowledged row, or fails"; P41. docs/settings.md: "RESET takes one back".
Cause: `Settings::reset` in crates/session/src/settings.rs goes through `set`, which turns `has_own_scope` on. So a session that has reset its scope counts as
having chosen its role's 'own', and `row_security = off` leaves it so.
Right outcome: the dump has both ports' rows, or fails.

No fault is needed. The pool is in transaction mode. In the control, the earlier client cleans up with RESET ALL.
"""

import contextlib
import os
import shutil
import subprocess
import tempfile

from defaults import cluster, connect, not_staged, seconds_until_write, sql, verdict

CLUSTER = '[sites]\nA = 1\nB = 1\n[links]\nA = { B = 20 }\n[report_copies.bookings]\nB = ["A"]\n'

with cluster(CLUSTER) as (folder, sites), tempfile.TemporaryDirectory() as pool:
    sql(
        connect(sites["A"]),
        """CREATE TABLE bookings (port text, id integer, PRIMARY KEY (port, id)); INSERT INTO bookings VALUES ('A', 1);
        CREATE ROLE desk LOGIN PASSWORD 'made-up'; ALTER ROLE desk SET tidemark.scope = 'own'; GRANT SELECT ON bookings TO desk""",
    )
    sql(connect(sites["B"]), "INSERT INTO bookings VALUES ('B', 2)")
    os.chmod(pool, 0o777)
    with open(f"{pool}/users", "w") as users, open(f"{pool}/ini", "w") as ini:
        users.write('"desk" "made-up"\n')
        ini.write(
            f"[databases]\ntidemark = host=127.0.0.1 port={sites['A']['nodes'][0]['port']}\n[pgbouncer]\nunix_socket_dir = {pool}\n"
            f"auth_type = trust\nauth_file = {pool}/users\npool_mode = transaction\ndefault_pool_size = 1\n"
        )
    program = shutil.which("pgbouncer", path=os.environ["PATH"] + ":/usr/sbin")
    bouncer = subprocess.Popen([program, "-q", *["-u", "nobody"] * (os.getuid() == 0), f"{pool}/ini"])
    pooled = {"dsn": f"host={pool} port=6432 user=desk dbname=tidemark"}

    def dumped_after(reset):
        """None if the dump fails."""
        with contextlib.closing(connect(pooled)) as report:
            sql(report, f"SET tidemark.scope = 'held'; SELECT count(*) FROM bookings; {reset}")
        dump = subprocess.run(["pg_dump", "--no-owner", pooled["dsn"]], capture_output=True, text=True, timeout=60)
        return None if dump.returncode else [line for line in dump.stdout.splitlines() if line[:2] in ("A\t", "B\t")]

    try:
        if seconds_until_write(pooled, "SELECT 1", 20) is None:
            not_staged("the pool does not serve")
        control = dumped_after("RESET ALL")
        sql(connect(pooled), "DISCARD ALL")
        found = dumped_after("RESET tidemark.scope")
    finally:
        bouncer.kill()
if len(control or []) != 2:
    not_staged(f"the control gave {control}")
verdict(found not in (None, control), f"the dump has {found}, and the control's {control}")

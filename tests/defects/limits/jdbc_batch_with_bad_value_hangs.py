"""A large JDBC batch that asks for generated keys hangs, in place of getting its error, if a value in its middle is bad (here a text with
a NUL). The node and the driver both block in a write. Neither `statement_timeout` nor the driver's cancel request ends that, and the
block keeps its advisory lock meanwhile. By the code that lasts for 10 minutes. PostgreSQL 15 answers 22021 at once.

Class: promise
Promise: docs/drivers.md, JDBC runs "unchanged". docs/settings.md, `statement_timeout` ends a statement.
Cause: `bounded_size` (crates/session/src/session/cut_requests.rs) tells JDBC that a text has one byte, which turns off the driver's guard
against this deadlock, on the ground that "a transaction's answers wait for the Sync". They do not after an error in a Parse or a Bind:
`Session::fail` (session/mod.rs) runs the earlier calls and writes their rows at once, while the driver is still sending and reads nothing.
Right outcome: the batch gets 22021, as the control with short texts does.
"""

import subprocess
import tempfile
from pathlib import Path
from urllib.parse import urlparse

from defaults import cluster, connect, not_staged, sql, verdict

JAVA = """import java.sql.*;
public class Batch {
    public static void main(String[] a) throws Exception {
        var connection = DriverManager.getConnection(a[0]);
        connection.setAutoCommit(false);
        connection.createStatement().execute("SET statement_timeout = '5s'; SELECT pg_advisory_xact_lock(1)");
        var insert = connection.prepareStatement("INSERT INTO manifests (body) VALUES (?)", Statement.RETURN_GENERATED_KEYS);
        insert.setQueryTimeout(5);
        for (int entry = 0; entry < 240; entry++) {
            insert.setString(1, "x".repeat(Integer.parseInt(a[1])) + (entry == Integer.parseInt(a[2]) ? "\\0" : ""));
            insert.addBatch();
        }
        try { System.out.print(insert.executeBatch().length); } catch (SQLException e) { System.out.print(e.getSQLState()); }
    }
}"""

with cluster("[sites]\nA = 1\n") as (_, sites), tempfile.TemporaryDirectory() as tmp:
    a, login = connect(sites["A"]), urlparse(sites["A"]["dsn"])
    sql(a, "CREATE TABLE manifests (id serial PRIMARY KEY, body text)")
    Path(tmp, "Batch.java").write_text(JAVA)
    url = f"jdbc:postgresql://{login.hostname}:{login.port}/tidemark?user={login.username}&password={login.password}"

    def send(size, bad):
        command = ["java", "-cp", "/usr/share/java/postgresql.jar", f"{tmp}/Batch.java", url, str(size), str(bad)]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as java:
            try:
                return java.communicate(timeout=25)[0]
            except subprocess.TimeoutExpired:
                waits = sql(
                    a, "SELECT wait_event, NOT pg_try_advisory_xact_lock(1) FROM pg_stat_activity WHERE pid <> pg_backend_pid()"
                )
                java.kill()
                return f"no answer in 25 s (its wait, and whether it has its lock: {waits})"

    controls = send(250_000, -1), send(100, 40)
    seen = send(250_000, 40)
if controls != ("240", "22021"):
    not_staged(f"with no bad value, and with short texts, the answers were {controls}")
verdict(seen != "22021", f"the batch got {seen}; with no bad value it ran, and with short texts it got 22021")

"""Sends requests with ids through JDBC, each of them twice, at a node or behind PgBouncer."""

import contextlib
import os
import shutil
import socket
import subprocess
import tempfile
from pathlib import Path
from urllib.parse import urlparse

from defaults import cluster, connect, not_staged, seconds_until_write, sql

JAVA = """import java.sql.*;
public class Twice {
    static Connection connection;
    static void send(String id, String form, int size) throws SQLException {
        if (form.startsWith("batch")) {
            var statement = connection.createStatement();
            for (int i = 0; i < size; i++) statement.addBatch(form.split("[|]")[Math.min(i + 1, form.split("[|]").length - 1)].replace("ID", id + (form.contains("each") ? i : "")));
            statement.executeBatch();
            return;
        }
        try (var call = connection.prepareStatement(form.replace("'ID'", "?").replace("now()", "?").replace("described ", ""))) {
            var matcher = java.util.regex.Pattern.compile("'ID'|now[(]").matcher(form);
            for (int i = 1; matcher.find(); i++) {
                if (matcher.group().equals("'ID'")) call.setString(i, id); else call.setTimestamp(i, new Timestamp(1800000000000L));
            }
            if (form.startsWith("described")) call.getParameterMetaData();
            call.execute();
        }
    }
    public static void main(String[] a) throws Exception {
        for (int request = 0; request < Integer.parseInt(a[3]); request++) {
            String id = "" + java.util.UUID.randomUUID();
            for (int attempt = 0; attempt < 2; attempt++) try {
                if (connection == null || connection.isClosed()) connection = DriverManager.getConnection(a[0]);
                send(id, a[1], Integer.parseInt(a[2]));
                System.out.println("ok");
            } catch (SQLException e) { System.out.println(e.getSQLState()); }
        }
    }
}"""
# In a form, ID stands for the id, and now() for a parameter of no type. A batch's last statement fills it up.
SET, NAME = "SET tidemark.request_id = 'ID'", "SELECT tidemark.request_id('ID')"
WRITE = "INSERT INTO sold (reference, made) VALUES ('ID', now())"
BATCH_WRITE = "INSERT INTO sold (reference) VALUES ('ID')"
NAMING = " RETURNING tidemark.request_id('ID')"


@contextlib.contextmanager
def pool(login, mode):
    """Yields the port of a PgBouncer in front of the node."""
    with tempfile.TemporaryDirectory() as tmp, socket.socket() as reserved:
        reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reserved.bind(("127.0.0.1", 0))
        port = reserved.getsockname()[1]
        Path(tmp).chmod(0o777)
        Path(tmp, "users").write_text(f'"{login.username}" "{login.password}"\n')
        Path(tmp, "ini").write_text(
            f"[databases]\ntidemark = host={login.hostname} port={login.port}\n[pgbouncer]\nunix_socket_dir = {tmp}\n"
            f"listen_addr = 127.0.0.1\nlisten_port = {port}\nauth_type = plain\nauth_file = {tmp}/users\n"
            f"pool_mode = {mode}\nignore_startup_parameters = extra_float_digits\n"
        )
        program = shutil.which("pgbouncer", path=os.environ["PATH"] + ":/usr/sbin")
        bouncer = subprocess.Popen([program, "-q", *["-u", "nobody"] * (os.getuid() == 0), f"{tmp}/ini"])
        try:
            dsn = f"host={tmp} port={port} user={login.username} password={login.password} dbname=tidemark"
            if seconds_until_write({"dsn": dsn}, "SELECT 1", 60) is None:
                not_staged("the pool does not serve")
            yield port
        finally:
            bouncer.kill()
            bouncer.wait()


@contextlib.contextmanager
def sender(mode):
    """Yields a function that sends a form, at the node and through a pool in that `mode`, under a name that hides the driver's.

    For each way it gives the different answers, and the number of rows.
    """
    with cluster("[sites]\nA = 1\n") as (_, sites), tempfile.TemporaryDirectory() as tmp:
        a, login = connect(sites["A"]), urlparse(sites["A"]["dsn"])
        Path(tmp, "Twice.java").write_text(JAVA)
        subprocess.check_call(["javac", f"{tmp}/Twice.java"])
        sql(a, "CREATE TABLE sold (id serial PRIMARY KEY, reference text, made timestamptz)")

        def through(port, form, options, size, requests):
            url = f"jdbc:postgresql://127.0.0.1:{port}/tidemark?user={login.username}&password={login.password}"
            java = ["java", "-XX:TieredStopAtLevel=1", "-Duser.timezone=UTC", "-cp", f"/usr/share/java/postgresql.jar:{tmp}"]
            words = ["Twice", f"{url}&ApplicationName=desk{options}", form, str(size), str(requests)]
            return set(subprocess.check_output([*java, *words], text=True).split()), sql(a, "DELETE FROM sold")

        def twice(form, options="", size=0, requests=1):
            return [through(port, form, options, size, requests) for port in (login.port, pooled)]

        with pool(login, mode) as pooled:
            yield twice

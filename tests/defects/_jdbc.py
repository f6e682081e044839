"""Sends a request with an id twice through JDBC."""

import contextlib
import subprocess
import tempfile
from pathlib import Path
from urllib.parse import urlparse

from defaults import cluster, connect, sql

JAVA = """import java.sql.*;
public class Twice { public static void main(String[] a) throws Exception {
    var statement = DriverManager.getConnection(a[0]).createStatement();
    String id = "" + java.util.UUID.randomUUID(), name = "SET tidemark.request_id = '" + id + "'", write = "INSERT INTO sold DEFAULT VALUES";
    int batch = Integer.parseInt(a[1]);
    for (int attempt = 0; attempt < 2; attempt++) try {
        if (batch == 0) {
            var both = statement.getConnection().prepareStatement("SELECT tidemark.request_id(?); " + write);
            both.setString(1, id);
            both.execute();
        } else {
            statement.addBatch(name);
            for (int i = 0; i < batch; i++) statement.addBatch(write);
            statement.executeBatch();
        }
        System.out.println("ok");
    } catch (SQLException e) { System.out.println(e.getSQLState()); }
} }"""


@contextlib.contextmanager
def sender():
    """Yields a function of the URL's options and the size of the batch, if any. It gives the answers and the number of rows."""
    with cluster("[sites]\nA = 1\n") as (_, sites), tempfile.TemporaryDirectory() as tmp:
        a, dsn, source = connect(sites["A"]), urlparse(sites["A"]["dsn"]), Path(tmp, "Twice.java")
        source.write_text(JAVA)
        sql(a, "CREATE TABLE sold (id serial PRIMARY KEY)")

        def twice(options, batch=0):
            url = f"jdbc:postgresql://{dsn.hostname}:{dsn.port}/tidemark?user={dsn.username}&password={dsn.password}{options}"
            told = subprocess.check_output(["java", "-cp", "/usr/share/java/postgresql.jar", source, url, str(batch)], text=True)
            return told.split(), sql(a, "DELETE FROM sold")

        yield twice

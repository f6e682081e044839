"""Under autocommit, a JDBC batch of three inserts under one request id commits only its first, and fails with 55T06.

That happens once the connection has run the same batch, with generated keys, in a block.

Class: promise
Promise: docs/request-ids.md, JDBC: up to 254 statements with the id in the first run "as one transaction. For that, JDBC is told a fixed
size for every column." docs/errors.md: any error but 40003 "means that this attempt has had no effect".
Cause: crates/session/src/session/whole_call.rs, take_whole_call, answers a Describe by reply::result_description, and not with
bounded_size as describe_message does. In a block it takes the last Bind, Describe and Execute of a batch. The driver keeps the size -1
with its cached statement, and from then on sends a Sync before each entry.
Right outcome: the batch writes its three rows, as it does on a connection that has had no block.
"""

import subprocess
import tempfile
from pathlib import Path
from urllib.parse import urlparse

from defaults import cluster, connect, not_staged, sql, verdict

JAVA = """import java.sql.*;
public class Batch {
    static String send(Connection connection, String id) {
        var text = "INSERT INTO sold (reference) VALUES (?) RETURNING id, tidemark.request_id(?)";
        try (var insert = connection.prepareStatement(text, Statement.RETURN_GENERATED_KEYS)) {
            for (int slot = 0; slot < 3; slot++) {
                insert.setString(1, id + " " + slot);
                insert.setString(2, id);
                insert.addBatch();
            }
            insert.executeBatch();
            return "ok";
        } catch (SQLException e) { return e.getSQLState(); }
    }
    public static void main(String[] a) throws Exception {
        for (var name : new String[] {"control", "trigger"}) try (var connection = DriverManager.getConnection(a[0])) {
            connection.setAutoCommit(name.equals("control"));
            for (int i = 0; i < 4; i++) {
                send(connection, "earlier " + name + i);
                if (!connection.getAutoCommit()) connection.commit();
            }
            connection.setAutoCommit(true);
            System.out.println(send(connection, name));
        }
    }
}"""

with cluster("[sites]\nA = 1\n") as (_, sites), tempfile.TemporaryDirectory() as tmp:
    a, login = connect(sites["A"]), urlparse(sites["A"]["dsn"])
    sql(a, "CREATE TABLE sold (id serial PRIMARY KEY, reference text)")
    Path(tmp, "Batch.java").write_text(JAVA)
    url = f"jdbc:postgresql://{login.hostname}:{login.port}/tidemark?user={login.username}&password={login.password}"
    answers = subprocess.check_output(
        ["java", "-cp", "/usr/share/java/postgresql.jar", f"{tmp}/Batch.java", url], text=True
    ).split()
    rows = [sql(a, f"SELECT count(*) FROM sold WHERE reference LIKE '{name} %'")[0][0] for name in ("control", "trigger")]
control, seen = zip(answers, rows, strict=True)
if control != ("ok", 3):
    not_staged(f"with no earlier block, the answer and the number of rows were {control}")
verdict(seen != ("ok", 3), f"the batch of three got {seen[0]} and left {seen[1]} rows; with no earlier block it wrote all three")

"""With `tidemark.prefer_leader`, a JDBC login fails after the lead has moved, although the new leader is among its hosts.

Class: outage
Promise: docs/drivers.md: a node "refuses that login with 57P03, and the driver moves on to its next host".
Cause: the driver takes a refused login for a dead host, and leaves that host out for 10 s. The former leader refused it too.
Right outcome: the login succeeds, with the URL that the manual gives for JDBC, and also without its `hostRecheckSeconds`.
"""

import re
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path
from urllib.parse import urlparse

from common import cluster, leader, tidemark, verdict

JAVA = """import java.sql.*;
public class Main { public static void main(String[] a) {
    for (var input = new java.util.Scanner(System.in); input.hasNextLine(); input.nextLine())
        try (var connection = DriverManager.getConnection(a[0])) { System.out.println("ok"); }
        catch (SQLException error) { System.out.println(error.getSQLState()); }
} }"""
options = re.search(r"(?m)^jdbc:\S+\?(\S*prefer_leader\S*)$", Path(__file__).parents[3].joinpath("docs/drivers.md").read_text())[
    1
]

with cluster("[sites]\nA = 3\n", "--memory", "256") as (folder, sites):
    site, dsn = sites["A"], urlparse(re.sub(r"@[^/]*", "@host", sites["A"]["dsn"]))
    old = leader(folder, "A", site["nodes"])
    others = [node for node in site["nodes"] if node is not old]
    hosts = ",".join(f"{node['host']}:{node['port']}" for node in [*others, old])
    Path(folder, "Main.java").write_text(JAVA)
    url = f"jdbc:postgresql://{hosts}/tidemark?user={dsn.username}&password={dsn.password}&{options}"
    command = ["java", "-cp", "/usr/share/java/postgresql.jar", f"{folder}/Main.java"]
    with ExitStack() as stack:
        programs = [
            stack.enter_context(
                subprocess.Popen([*command, it], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
            )
            for it in (url, url.replace("hostRecheckSeconds=0&", ""))
        ]

        def log_in():
            [program.stdin.write("\n") for program in programs]
            return [program.stdout.readline().strip() for program in programs]

        seen = log_in()
        tidemark(folder, "fault", "pause", old["name"]).check_returncode()
        time.sleep(1.5)
        leader(folder, "A", others)
        tidemark(folder, "fault", "resume", old["name"]).check_returncode()
        time.sleep(1)
        seen += log_in() + log_in()
verdict(seen != ["ok"] * 6, f"before and after the lead moved, the logins of the two programs got {seen}")

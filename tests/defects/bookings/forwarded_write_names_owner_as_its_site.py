"""In a forwarded write, `current_setting('tidemark.site')` gives the owner and not the client's site, so a column that records
where a row came from stores the wrong port.

Class: wrong
Promise: docs/settings.md: `tidemark.site` is "the site that you are connected to", and `current_setting` "works in any query".
docs/forwarding.md: a forwarded transaction runs "with the same settings", and "nothing changes in the SQL".
Cause: crates/sql/src/run/system.rs, where it makes the `Caller`, takes the name from `access.site()`, where
`tidemark.local_site()` uses `client_site()`.
Right outcome: the row says B, or the insert is refused.
The control is `tidemark.local_site()` in the same row.
"""

from defaults import attempt, cluster, connect, not_staged, sql, verdict

with cluster("[sites]\nA = 1\nB = 1\n[links]\nA = { B = 10 }\n[accepts_writes]\nA = ['B']\n") as (folder, sites):
    sql(
        connect(sites["A"]),
        """CREATE TABLE audit (id integer PRIMARY KEY,
        control text DEFAULT tidemark.local_site(), entered_at text DEFAULT current_setting('tidemark.site'))""",
    )
    b = connect(sites["B"])
    if (control := attempt(b, "INSERT INTO audit (id, entered_at) VALUES (1, '') RETURNING control")) != [("B",)]:
        not_staged(f"the control gave {control}")
    stored = attempt(b, "INSERT INTO audit (id) VALUES (2) RETURNING entered_at")
    shown = sql(b, "SHOW tidemark.site")
verdict(
    not isinstance(stored, str) and stored != shown, f"SHOW tidemark.site gave {shown}, and the forwarded insert stored {stored}"
)

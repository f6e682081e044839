"""C is cut off but goes on saving. D, in a group with C, sells on and is then lost. `retire C D --backup URL` takes D back to C's cut.

Class: loss
Promise: docs/continuous-backups.md: rows without a copy "and the request ids, come from the port's last saved second", and the backup is used
  "as far as the furthest of [its holders] got". docs/request-ids.md: a repeat takes effect once.
Cause: crates/tidemark/src/commands/backup/continuous/lost_port.rs, `is_own`, blames a group's stalled copy on the member whose BACKUP ends first.
Right outcome: the heir has all that D had saved and A had received, and the repeat takes no effect.
"""

import itertools

from _continuous import await_saved, becomes, store
from _limits import must, patiently
from defaults import attempt, cluster, connect, not_staged, sql, status, verdict

LINKS = "".join(f"{a}.{b} = 10\n" for a, b in itertools.combinations("ABCD", 2))
CLUSTER = f"""[sites]\nA = 1\nB = 1\nC = 1\nD = 1\n[links]\n{LINKS}[groups]\nG = ["C", "D"]
[report_copies.pools]\nG = ["A"]\n[report_copies.bookings]\nD = ["A"]\n[backup]\nto = "%s"\n"""
SALE = "SET tidemark.request_id = 'r1'; INSERT INTO bookings (o) VALUES ('D'); INSERT INTO invoices (o) VALUES ('D')"
COUNT = "SELECT count(*) FROM %s WHERE o = 'D'"

with store() as (_, url), cluster(CLUSTER % url) as (folder, sites):

    def await_stall(owner):
        def is_stalled():
            return any(it["owner"] == owner and it["lag_ms"] > 3000 for it in status(folder, "A")["nodes"][0]["copies"])

        becomes(is_stalled, 60) or not_staged(f"A's copy of {owner} goes on")

    a, d = connect(sites["A"]), connect(sites["D"])
    sql(
        a, "; ".join(f"CREATE TABLE {it} (o text, id bigserial, PRIMARY KEY (o, id))" for it in ("pools", "bookings", "invoices"))
    )
    await_saved(url, a)
    must(folder, "fault", "partition", "C", "A,B,D")
    await_stall("G")
    becomes(lambda: attempt(d, SALE) == 1, 60) or not_staged("D does not sell")
    becomes(lambda: attempt(a, COUNT % "bookings") == [(1,)], 60) or not_staged("D's sale did not reach A")
    await_saved(url, d, "--without", "C")
    must(folder, "fault", "kill", "D")
    await_stall("D")
    # So C has saved further than D.
    sql(a, "INSERT INTO invoices (o) VALUES ('A')")
    await_saved(url, a, "--without", "D")
    must(folder, "fault", "kill", "C")
    must(folder, "retire", "C", "D", "--heir", "A", "--backup", url, "--yes", "--lost", "--accept")
    invoices = patiently(sites["A"], COUNT % "invoices")
    patiently(sites["A"], SALE)
    bookings = patiently(sites["A"], COUNT % "bookings")
verdict(
    not invoices == bookings == [(1,)], f"of one sale the heir has {invoices} invoices, and {bookings} bookings after its repeat"
)

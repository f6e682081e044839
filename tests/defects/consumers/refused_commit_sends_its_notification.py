"""A COMMIT that is told `55T01`, "it never takes effect", has committed, and its notification is heard. A client that retries, as
it is told to, sends it twice.

The block reads rows of which its port has no copy, so it commits at their owner, and it notifies. The owner's answer is then
lost in a cut.

Class: wrong
Promise: docs/errors.md: "Once a transaction may have taken effect, its client is told either that it did or `40003`. Every
other error means that this attempt has had no effect." docs/queues.md: "a transaction's notifications are sent only if it
commits". docs/forwarding.md: an owner that is cut off "with the transaction under way" gives `40003`.
Cause: crates/session/src/transaction/route.rs, `is_away_to_read`. It goes by `has_tried_to_write`, which `note_run_away` sets
only for written rows, and not for `Report::needs_leader`. So `AtLeader::resume` (states.rs) turns the unknown outcome into a
refusal.
Right outcome: `40003`, as the control gets, which inserts a row too. Or any other error with nothing heard.
"""

import time

from defaults import attempt, cluster, connect, not_staged, sql, tidemark, verdict

TOML = """[sites]
A = 3
B = 3
[links]
A = { B = 60 }
[accepts_writes]
A = ["B"]
"""


def commit_in_cut(*statements):
    """What its COMMIT gets, and what is heard."""
    b = connect(sites["B"])
    for text in "BEGIN", "SELECT count(*) FROM bookings WHERE port = 'A'", *statements:
        if isinstance(answer := attempt(b, text), str):
            not_staged(f"{text} got {answer}")
    tidemark(folder, "fault", "partition", "A", "B", "--one-way").check_returncode()
    ended = attempt(b, "COMMIT")
    tidemark(folder, "fault", "heal").check_returncode()
    time.sleep(4)
    heard = []
    for listener in listeners:
        sql(listener, "SELECT 1")
        heard += [it.payload for it in listener.notifies]
        del listener.notifies[:]
    return "COMMIT" if ended == -1 else ended, heard


with cluster(TOML, "--memory", "256") as (folder, sites):
    listeners = [connect(site) for site in sites.values()]
    sql(listeners[0], "CREATE TABLE bookings (port text, id int, PRIMARY KEY (port, id))")
    [sql(listener, "LISTEN release") for listener in listeners]
    time.sleep(2)
    control = commit_in_cut("INSERT INTO bookings VALUES ('A', 1)", "NOTIFY release, 'box 1'")
    if control[0] != "40003":
        not_staged(f"the control got {control}")
    seen = [commit_in_cut(f"NOTIFY release, 'box {box}'") for box in (2, 3)]
    verdict(
        any(ended not in ("COMMIT", "40003") and heard for ended, heard in seen),
        f"(COMMIT's answer, what was heard) was {seen}, and {control} for the control",
    )

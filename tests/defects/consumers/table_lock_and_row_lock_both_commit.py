"""A LOCK TABLE and a lock on one of its rows both commit, if the first block has a DO, or the leader changes between the commits.

Class: wrong
Promise: docs/sql.md: "Of an EXCLUSIVE or stronger lock and a lock on one of the table's rows, the second to commit gets 40001, unless
it has the table and changes the schema." These change no schema. Only journal/ended-locks.md admits the change of leader.
Cause: crates/executor/src/claims.rs, `end_locks`, takes any statement that may_change_schema for a migration, and every DO may.
crates/core/src/leader/commit/ended_locks.rs, `is_lost`, refuses only a plain lock that is older than the leader's memory.
Right outcome: the second to commit gets 40001.
The control has neither.
"""

from defaults import attempt, cluster, connect_node, leader, not_staged, sql, tidemark, verdict

WORK = "INSERT INTO runs VALUES (1)"

with cluster("[sites]\nA = 3\n") as (folder, sites):
    site = sites["A"]
    leading = leader(folder, "A", site["nodes"])
    followers = [node for node in site["nodes"] if node != leading]
    a, b = (connect_node(site, followers[0]) for _ in range(2))
    sql(a, "CREATE TABLE jobs (id integer PRIMARY KEY); INSERT INTO jobs VALUES (1); CREATE TABLE runs (job integer)")

    def errors(work, kills_leader):
        answers = [attempt(a, text) for text in ("BEGIN", "LOCK TABLE jobs", work)]
        answers += [attempt(b, text) for text in ("BEGIN", "SELECT id FROM jobs FOR UPDATE NOWAIT", WORK, "COMMIT")]
        if kills_leader:
            tidemark(folder, "fault", "kill", leading["name"]).check_returncode()
            leader(folder, "A", followers)
        return [it for it in (*answers, attempt(a, "COMMIT")) if isinstance(it, str)]

    if not (control := errors(WORK, False)):
        not_staged("both committed in the control")
    with_do, with_failover = errors(f"DO $$ BEGIN {WORK}; END $$", False), errors(WORK, True)
verdict(
    not (with_do and with_failover), f"the errors were {with_do} with a DO, {with_failover} across a failover, and else {control}"
)

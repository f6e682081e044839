"""A request whose write to a group `retire` has brought back from the continuous backup takes effect a second time at the group's
other member.

Class: wrong
Promise: docs/request-ids.md: a repeat "gets `40003` and does not run ... at a group's member that has the first try's writes
to the group's rows". docs/forwarding.md: attempts that "choose the same owner, from any ports" take effect "once".
Cause: the backup has no receipts (`Excerpter::excerpt`, crates/core/src/archive/excerpts.rs), and `tidemark.restore_writes`
(crates/sql/src/dump/last_writes.rs) puts the last writes into the member's rows without any. The id goes only to the heir,
which need not be a member.
Right outcome: the repeat gets the first answer or a refusal, and one slot is sold.
The control never cuts the other member off, so the write reaches it by the stream.
"""

import time

from _continuous import said, store
from defaults import attempt, cluster, connect, not_staged, sql, tidemark, verdict

FILE = (
    "[sites]\nA = 1\nB = 1\nC = 1\nD = 1\n[links]\nA = { B = 20, C = 20, D = 20 }\nB = { C = 20, D = 20 }\nC = { D = 20 }\n"
    '[groups]\nPOOL = ["B", "C"]\n[accepts_writes]\nPOOL = ["*"]\n[settings]\norder = ["B", "C", "A", "D"]\n'
)
REQUEST = (
    "SET tidemark.request_id = 'box-17'; UPDATE slots SET sold = sold + 1 WHERE owner = 'POOL' AND voyage = 1 RETURNING sold"
)


def repeat_at_member(is_cut):
    with store() as (_, url), cluster(FILE + f'[backup]\nto = "{url}"\n', "--memory", "256") as (folder, sites):
        b = connect(sites["B"])
        sql(b, "CREATE TABLE slots (owner text, voyage integer, sold integer, PRIMARY KEY (owner, voyage))")
        sql(b, "INSERT INTO slots VALUES ('POOL', 1, 0)")
        time.sleep(2)
        if is_cut:
            tidemark(folder, "fault", "partition", "C", "rest").check_returncode()
        time.sleep(1)
        if (first := attempt(connect(sites["D"]), REQUEST)) != [(1,)]:
            not_staged(f"the request got {first}")
        time.sleep(4)
        tidemark(folder, "fault", "kill", "B").check_returncode()
        tidemark(folder, "fault", "heal").check_returncode()
        time.sleep(4)
        done = tidemark(folder, "retire", "B", "--heir", "A", "--lost", "--yes", "--accept", "--timeout", "40")
        c, sold = connect(sites["C"]), "SET tidemark.max_lag = 0; SELECT sold FROM slots WHERE owner = 'POOL'"
        if attempt(c, sold) != [(1,)]:
            not_staged(f"the write has not come back: {said(done)}")
        return attempt(c, REQUEST), sql(c, sold)[0][0]


control = repeat_at_member(False)
if control[1] != 1:
    not_staged(f"the control gave {control}")
answer, sold = repeat_at_member(True)
verdict(sold != 1, f"the repeat got {answer}, and {sold} are sold; in the control it got {control[0]}")

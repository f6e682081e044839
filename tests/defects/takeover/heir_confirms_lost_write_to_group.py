"""At the lost port's standby, the repeat of a request that wrote a group's row is told that it has committed, although its write is lost.

Class: loss
Promise: P151, "Under tidemark.await_standby, no try is told of a commit before the standby has it on disk, so none is lost with the port", and
P150, "a request that is repeated there takes effect once". Here the only success that the client ever gets is for a write that exists nowhere.
Cause: a request's id goes to the standby, but the rows of a group of several go only to its members (crates/base/src/placement.rs,
`Placement::new`; crates/base/src/placement/standby.rs, `standby_of`). The takeover keeps all the standby's ids, also those past the end of the
best copy of the group's rows, and `RequestId::look_up` (crates/executor/src/request_id.rs) answers from them. `retire` does call the group's rows
incomplete, but nothing names the requests, and the repeat has no WARNING. The id is used up for 24 hours, so the request can never run.
Right outcome: the repeat takes effect, or gets an error other than 55T05. If it is answered, the row has its effect.
"""

import time

from _takeover import fault, patiently, take_over
from defaults import attempt, cluster, connect, not_staged, sql, verdict

CLUSTER = '[sites]\nP = 1\nS = 1\nH = 1\n[links]\nP = { S = 20, H = 40 }\nS = { H = 40 }\n[standby]\nP = "S"\n[groups]\nG = ["P", "H"]\n[settings]\norder = ["P", "S", "H"]\n'
REQUEST = "SET tidemark.await_standby = on; SET tidemark.request_id = 'lease-1'; UPDATE pools SET leased = leased + 1 WHERE port = 'G' AND v = 1 RETURNING leased"


def outcome(member_is_down):
    with cluster(CLUSTER, "--memory", "256") as (folder, sites):
        port = connect(sites["P"])
        sql(port, "CREATE TABLE pools (port text, v integer, leased integer, PRIMARY KEY (port, v))")
        patiently(sites["P"], "INSERT INTO pools VALUES ('G', 1, 0) ON CONFLICT DO NOTHING"), time.sleep(1)
        if member_is_down:
            fault(folder, "kill", "H")
        first = attempt(port, REQUEST)
        time.sleep(1), fault(folder, "kill", "P")
        if member_is_down:
            fault(folder, "start", "H")
        time.sleep(3.5), take_over(folder, "P", "S")
        repeat = patiently(sites["S"], REQUEST, limit=5)
        row = patiently(sites["H"], "SET tidemark.max_lag = 0; SELECT leased FROM pools WHERE port = 'G'")
        if not isinstance(row, list):
            not_staged(f"the group's row cannot be read: {row}")
        is_lost = repeat in ([(1,)], "55T05") and row != [(1,)]
        return is_lost, row, f"the first try got {first}, the repeat at the heir {repeat}, and the row has {row}"


control = outcome(member_is_down=False)
if control[1] != [(1,)]:
    not_staged(f"with the other member up, {control[2]}")
trial = outcome(member_is_down=True)
verdict(trial[0], f"with the other member restarting as the port was lost, {trial[2]}; with it up, {control[2]}")

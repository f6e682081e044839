"""A write that is made under `tidemark.await_standby = on` is answered without the standby, and lost, if the setting is reset later in its transaction.

Class: loss
Promise: P151, "Under tidemark.await_standby, no try is told of a commit before the standby has it on disk, so none is lost with the port".
docs/standby.md: "A write is then answered only once the standby has it on disk ... In a block, turn it on before the first query".
Cause: crates/session/src/session/mod.rs, `execute_calls`, goes by the setting's value at the commit, and `Transaction::await_standby`
(crates/session/src/transaction/mod.rs) refuses to turn it on late but lets it be turned off in silence. `SET ...; write; RESET ...` in one string
is how a client behind a pool keeps a setting from leaking. For `max_lag` and `after` the strictest holds "even if the setting is reset in between".
Right outcome: the write gets 40003, or the RESET is refused. Whatever was answered is at the heir.
"""

import time

from _takeover import fault, patiently, take_over
from defaults import attempt, cluster, connect, not_staged, sql, verdict

CLUSTER = '[sites]\nP = 1\nS = 1\nT = 1\n[links]\nP = { S = 20, T = 20 }\nS = { T = 20 }\n[standby]\nP = "S"\n'
ON, OFF, RESET = "SET tidemark.await_standby = on", "SET tidemark.await_standby = off", "RESET tidemark.await_standby"
ROW = "INSERT INTO sales VALUES ('P', '{}')"
FORMS = {
    "control": [f"{ON}; {ROW}"],
    "one string with RESET": [f"{ON}; {ROW}; {RESET}"],
    "one string with off": [f"{ON}; {ROW}; {OFF}"],
    "a block with RESET before COMMIT": ["BEGIN", ON, ROW, RESET, "COMMIT"],
}

with cluster(CLUSTER, "--memory", "256") as (folder, sites):
    sql(connect(sites["P"]), "CREATE TABLE sales (port text, form text, PRIMARY KEY (port, form))")
    time.sleep(1), fault(folder, "partition", "P", "rest"), time.sleep(1)
    told = {}
    for form, steps in FORMS.items():
        connection = connect(sites["P"])
        errors = [answer for step in steps if not isinstance(answer := attempt(connection, step.format(form)), int)]
        told[form] = errors[0] if errors else "committed"
    if told["control"] != "40003":
        not_staged(f"with no reset, the write got {told['control']}")
    fault(folder, "kill", "P"), fault(folder, "heal"), time.sleep(3.5), take_over(folder, "P", "S")
    kept = patiently(sites["S"], "SET tidemark.max_lag = 0; SELECT form FROM sales WHERE port = 'P'")
    if not isinstance(kept, list):
        not_staged(f"the heir's rows cannot be read: {kept}")
lost = [form for form, answer in told.items() if answer == "committed" and (form,) not in kept]
verdict(bool(lost), f"answered and lost: {lost}; the clients were told {told}")

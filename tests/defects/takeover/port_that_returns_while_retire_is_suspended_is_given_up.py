"""A port that comes back, sells and saves while `retire --lost` is suspended, and is then down again, is given up without those
sales, although the continuous backup has them and both survivors heard it.

Class: loss
Promise: docs/lost-port.md: "The command watches until the moment of the removal, and refuses if the port has been back", and
`--lost` gives up only "what it had neither sent nor saved".
Cause: `Listeners::ask` (crates/tidemark/src/commands/retire/watch.rs) takes a leader of the same term for one that has been asked
all along, whatever the gap between two rounds, and a leader tells only whom it has heard lately. `Watch::require_stopped` wants
only the last 3 s. So the rows that were extracted before the gap are loaded, and the store is not looked at again.
journal/proof-before-giving-up.md admits that a suspended command sees nothing; the manual does not.
Right outcome: the heir has both bookings, at the latest after a second run.
In the control the command starts after the port's second stop.
"""

import signal
import subprocess
import time

from _continuous import await_saved, store
from _takeover import fault, patiently
from defaults import BIN, cluster, connect, not_staged, sql, status, verdict

TOML = "sites = { A = 1, B = 1, C = 1 }\nlinks = { A = { B = 20, C = 20 }, B = { C = 20 } }\n"
READ = "SET tidemark.max_lag = 0; SELECT k FROM bookings WHERE port = 'B' ORDER BY k"


def retire(is_suspended):
    with store() as (_, url), cluster(f'{TOML}[backup]\nto = "{url}"\n', "--memory", "128") as (folder, sites):

        def sell_and_stop(k):
            patiently(sites["B"], "SELECT 1")
            sql(b := connect(sites["B"]), f"INSERT INTO bookings VALUES ('B', {k})")
            await_saved(url, b)
            fault(folder, "kill", "B")
            time.sleep(5)

        patiently(sites["A"], "CREATE TABLE bookings (port text, k int, PRIMARY KEY (port, k))")
        sell_and_stop(1)
        words = [BIN, "retire", "B", "--heir", "A", "--yes", "--lost", "--accept", "--dir", folder]
        if not is_suspended:
            fault(folder, "start", "B"), sell_and_stop(2)
        with subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as command:
            if is_suspended:
                next(line for line in command.stdout if "bookings" in line)
                command.send_signal(signal.SIGSTOP)
                try:
                    if status(folder, "A")["nodes"][0]["placement"]["number"]:
                        not_staged("B had been removed already")
                    fault(folder, "start", "B"), sell_and_stop(2)
                finally:
                    command.send_signal(signal.SIGCONT)
            said = " ".join(command.stdout.read().split())
        code = command.returncode and subprocess.run(words, capture_output=True, check=False).returncode
        return code, None if code else patiently(sites["A"], READ), said[-300:]


if (control := retire(False))[:2] != (0, [(1,), (2,)]):
    not_staged(f"the control gave {control}")
code, rows, said = retire(True)
verdict(rows != control[1], f"of the saved bookings 1 and 2 the heir has {rows}; retire exited with {code}: {said}")

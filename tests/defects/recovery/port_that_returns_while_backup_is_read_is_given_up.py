"""A port that comes back while `retire --lost` is still reading the backup is given up all the same, with the sales that it has
made since, although every site hears it and `status` is well.

A named pipe in place of the backup's manifest stands for a backup that takes long to read.

Class: loss
Promise: docs/lost-port.md: "A port that some site has heard within 3 s hands over with no loss instead." `retire --help`:
`--lost` gives up its writes "If no other site hears from it". The README's exception is for hearers that "are restarting or
paused", and none is here.
Cause: crates/tidemark/src/commands/retire/mod.rs, `run`, watches once in `sort_out`, and then reads the backup in
`Backups::open`. Nothing looks again before the seal, and the survivors do not refuse to seal a port that they hear.
Right outcome: the heir has both rows, or the command refuses and the port keeps them.
In the control the port comes back before the command starts.
"""

import contextlib
import glob
import os
import time
from concurrent.futures import ThreadPoolExecutor

from _takeover import fault, patiently
from defaults import cluster, not_staged, tidemark, verdict

TOML = 'sites = { A = 1, B = 1, C = 1 }\nlinks = { A = { B = 20, C = 20 }, B = { C = 20 } }\ncopies.plans = { B = ["A", "C"] }\n'
READ = "SET tidemark.max_lag = 0; SELECT k FROM bookings WHERE port = 'B' ORDER BY k"


def retire(is_late):
    with cluster(TOML, "--memory", "128") as (folder, sites), ThreadPoolExecutor(1) as pool:

        def come_back():
            fault(folder, "start", "B")
            if patiently(sites["B"], "INSERT INTO bookings VALUES ('B', 2)") != 1:
                not_staged("B does not sell")
            time.sleep(5)
            return tidemark(folder, "status").returncode == 0

        patiently(
            sites["A"],
            "CREATE TABLE bookings (port text, k int, PRIMARY KEY (port, k)); CREATE TABLE plans (port text, k int, PRIMARY KEY (port, k))",
        )
        patiently(sites["B"], "INSERT INTO bookings VALUES ('B', 1)")
        tidemark(folder, "backup", saved := f"{folder}/../saved").check_returncode()
        fault(folder, "kill", "B")
        time.sleep(4)
        words = ["retire", "B", "--heir", "A", "--yes", "--lost", "--accept", "--timeout", "40", "--backup", saved]
        if is_late:
            (manifest,) = glob.glob(f"{saved}/manifest*.json")
            os.rename(manifest, aside := f"{folder}/../manifest")
            os.mkfifo(manifest)
            command = pool.submit(tidemark, folder, *words)
            while True:
                with contextlib.suppress(OSError):
                    pipe = os.open(manifest, os.O_WRONLY | os.O_NONBLOCK)
                    break
                if command.done():
                    not_staged(f"the command did not read the backup: {command.result().stderr}")
                time.sleep(0.05)
            try:
                os.rename(aside, manifest)
                is_well = come_back()
                os.set_blocking(pipe, True)
                os.write(pipe, open(manifest, "rb").read())
            finally:
                os.close(pipe)
            done = command.result()
        else:
            is_well, done = come_back(), tidemark(folder, *words)
        if not is_well:
            not_staged("the port has not come back")
        return patiently(sites["B" if done.returncode else "A"], READ, 10), done.returncode, " ".join(done.stderr.split())[:200]


control, (rows, code, warned) = ThreadPoolExecutor().map(retire, [False, True])
if control[0] != [(1,), (2,)]:
    not_staged(f"the control has {control}")
verdict(
    rows != control[0],
    f"of the acknowledged bookings 1 and 2, {rows} are left; the command exited with {code}, and said {warned!r}",
)

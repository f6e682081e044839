"""`retire --lost` gives up a port that is cut off or paused, or that was back for a moment, and reads a backup that has moved.

Class: loss
Promise: docs/lost-port.md: the command "refuses if the port has been back, or a node of it answers or is paused".
Cause: commands/retire took the other sites' silence for proof, and the folder's `[backup]` for the nodes'.
Right outcome: the first run refuses, and the port stays in the cluster. The run that follows its advice succeeds.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from _limits import must, patiently, said
from defaults import cluster, tidemark, verdict

RETIRE = ["retire", "B", "--heir", "A", "--yes", "--lost", "--accept", "--timeout", "60"]


def cut_off(folder):
    must(folder, "fault", "partition", "B", "rest")
    return tidemark(folder, *RETIRE), "is running", ["--give-up-running"]


def without_leader(folder):
    must(folder, "fault", "partition", "B", "rest")
    must(folder, "fault", "kill", "B-1,B-2")
    return tidemark(folder, *RETIRE), "is running", ["--give-up-running"]


def paused(folder):
    must(folder, "fault", "pause", "B")
    return tidemark(folder, *RETIRE), "may be running", ["--give-up-running"]


def back_for_a_moment(folder):
    """A named pipe in place of the backup's sums holds the command up."""
    must(folder, "backup", saved := f"{folder}/../saved")
    must(folder, "fault", "kill", "B")
    sums, aside = Path(saved, "SHA256SUMS"), Path(folder, "sums")
    sums.rename(aside)
    os.mkfifo(sums)
    with ThreadPoolExecutor(1) as pool:
        command = pool.submit(tidemark, folder, *RETIRE, "--backup", saved)
        with sums.open("w") as pipe:
            must(folder, "fault", "start", "B")
            time.sleep(3)
            must(folder, "fault", "kill", "B")
            time.sleep(3)
            pipe.write(aside.read_text())
        return command.result(), "is running", []


def backup_has_moved(folder):
    file, edited = Path(folder, "resolved-cluster.toml"), Path(folder, "../edited.toml")
    for place in "old", "new":
        earlier = file.read_text()
        edited.write_text(Path(folder, "../cluster.toml").read_text() + f'[backup]\nto = "file://{folder}-{place}"\n')
        must(folder, "down")
        must(folder, "up", edited, "--detach", "--stop-with", str(os.getpid()))
        time.sleep(5)
    must(folder, "fault", "kill", "B")
    file.write_text(earlier)
    return tidemark(folder, *RETIRE), "is not the [backup] of this folder", ["--backup", f"file://{folder}-new"]


def fault_of(case):
    nodes = 3 if case is without_leader else 1
    toml = f"sites = {{ A = 1, B = {nodes} }}\nlinks = {{ A = {{ B = 10 }} }}\n"
    with cluster(toml, "--memory", "128") as (folder, sites):
        patiently(sites["A"], "CREATE TABLE notes (port text, k int, PRIMARY KEY (port, k))")
        done, words, advice = case(folder)
        if not done.returncode or words not in said(done) or "nothing has been changed" not in said(done):
            return f"{case.__name__}: {said(done)[-200:]}"
        must(folder, *RETIRE, *advice)
    return None


with ThreadPoolExecutor(3) as pool:
    faults = list(filter(None, pool.map(fault_of, [cut_off, without_leader, paused, back_for_a_moment, backup_has_moved])))
verdict(bool(faults), faults or "each was refused at first")

"""Holds a cluster, or loses a site, at one step of a change."""

import itertools
import os
import signal
import time
from pathlib import Path

from common import not_staged, tidemark


def kill_at_step(sites, victim, stage, command):
    """Kills the site's one node, and the process `command`, as soon as any site has taken the step.

    What the victim sends must be slowed, so that it dies before its word of being ready has left. The change then stays at that step.
    """
    logs = [Path(site["nodes"][0]["log"]) for site in sites.values()]
    while command.poll() is None and not any(f'stage="{stage}"' in log.read_text() for log in logs):
        time.sleep(0.002)
    os.kill(sites[victim]["nodes"][0]["pid"], signal.SIGKILL)
    command.kill()


def send(sites, names, how):
    for name in names:
        os.kill(sites[name]["nodes"][0]["pid"], how)


def has_logged(site, *parts):
    return any(all(part in line for part in parts) for line in Path(site["nodes"][0]["log"]).read_text().splitlines())


def take_turns(sites, sides, is_due):
    """Lets one side run at a time, so that however late this script is, no round trip between two sides goes unseen.

    `is_due` is asked in each turn of the first side. Once it holds, that side is left running and the others paused.
    """
    send(sites, "".join(sides), signal.SIGSTOP)
    deadline = time.monotonic() + 120
    for side in itertools.cycle(sides):
        send(sites, side, signal.SIGCONT)
        time.sleep(0.025)
        if side == sides[0] and is_due():
            return
        if time.monotonic() > deadline:
            send(sites, "".join(sides), signal.SIGCONT)
            not_staged("the cluster has not got far enough")
        send(sites, side, signal.SIGSTOP)


def resume_under(folder, sites, sides, *fault):
    """Ends the turns with a fault in force, of which each side learns while the others stand still."""
    for side in sides:
        send(sites, side, signal.SIGCONT)
        tidemark(folder, "fault", *fault, check=True)
        tidemark(folder, "fault", "pause", ",".join(side), check=True)
    send(sites, "".join(sides), signal.SIGCONT)

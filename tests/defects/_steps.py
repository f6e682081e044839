"""Loses a site at one step of a change of the placement."""

import os
import signal
import time
from pathlib import Path


def kill_at_step(sites, victim, stage, command):
    """Kills the site's one node, and the process `command`, as soon as any site has taken the step.

    What the victim sends must be slowed, so that it dies before its word of being ready has left. The change then stays at that step.
    """
    logs = [Path(site["nodes"][0]["log"]) for site in sites.values()]
    while command.poll() is None and not any(f'stage="{stage}"' in log.read_text() for log in logs):
        time.sleep(0.002)
    os.kill(sites[victim]["nodes"][0]["pid"], signal.SIGKILL)
    command.kill()

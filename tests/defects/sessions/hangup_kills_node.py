#!/usr/bin/python3
"""SIGHUP, which makes PostgreSQL reload, ends a node with no handover and no line in its log. No row is lost."""

import os
import signal
import time

from common import cluster, is_alive, verdict

with cluster("[sites]\nA = 1\n") as (folder, sites):
    node = sites["A"]["nodes"][0]
    os.kill(node["pid"], signal.SIGHUP)
    time.sleep(2)
    alive = is_alive(node)
verdict(not alive, f"alive after SIGHUP: {alive}")

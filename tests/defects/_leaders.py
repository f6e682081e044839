"""What the scripts share in which a job must outlast a site's leaders."""

import contextlib
import json
import os
import signal
import subprocess
from pathlib import Path

from _limits import becomes, must, patiently
from defaults import BIN, is_alive, leader, not_staged

TERMS_MAX = 30
TABLE = "CREATE TABLE slots (port text, id int, pad text, PRIMARY KEY (port, id))"
# A thin line compresses what it can.
NOISE = " || ".join(f"md5((n + {k}e6)::text)" for k in range(12))
DIGEST = (
    "SET tidemark.max_lag = 0; SELECT count(*), sum(id), md5(string_agg(md5(pad), '' ORDER BY id)) FROM slots WHERE port = 'A'"
)


def load(site, rows, pad=NOISE, batch=2000):
    for first in range(0, rows, batch):
        text = (
            f"INSERT INTO slots SELECT 'A', n, {pad} FROM generate_series({first}, {first + batch - 1}) n ON CONFLICT DO NOTHING"
        )
        isinstance(patiently(site, text, 60), int) or not_staged("the rows cannot be written")


@contextlib.contextmanager
def running(folder, *words):
    with subprocess.Popen(
        [BIN, *words, "--dir", folder], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True
    ) as process:
        try:
            yield process
        finally:
            process.kill()


def leaders_outlasted(folder, sites, name, seconds, is_done, meanwhile=lambda term: None):
    """Restarts each leader of the site after so many seconds, and says how many there were. None if the job has not ended."""
    for term in range(TERMS_MAX):
        meanwhile(term)
        if becomes(is_done, seconds):
            return term
        node = leader(folder, name, sites[name]["nodes"], 60)
        os.kill(node["pid"], signal.SIGTERM)
        becomes(lambda node=node: not is_alive(node), 60) or not_staged("a node does not stop")
        must(folder, "fault", "start", node["name"])
        listed = json.loads(Path(folder, "endpoints.json").read_text())["sites"][name]["nodes"]
        node["pid"] = next(it["pid"] for it in listed if it["name"] == node["name"])
    return None

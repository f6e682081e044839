"""`tidemark bench --mix book=20,bulk=1 --request-ids` panics as its terminals connect, and measures nothing.

Class: crash
Promise: `tidemark bench --help`, "--request-ids: Send a new request id with every write, in the same round trip". No style or
kind is excepted.
Cause: `request_id::add_to` (crates/bench/src/worker/site/request_id.rs) expects each transaction in one piece to be a SELECT,
and `Site::connect` gives it one that is not.
Right outcome: it runs, as the control without `--request-ids` does, or refuses the combination with a message.
"""

import subprocess

from defaults import BIN, cluster, not_staged, verdict

OPTIONS = ["--mix", "book=20,bulk=1"]
FILE = subprocess.run(
    [BIN, "network", "--ports", "4", "--nodes", "1", "--partners", "3"], capture_output=True, text=True, check=True
).stdout


def bench(*options):
    words = [
        "bench",
        "--endpoints",
        f"{folder}/endpoints.json",
        "--records",
        "20000",
        "--terminals",
        "40",
        "--rate",
        "50",
        "--seconds",
        "3",
        "--warmup",
        "1",
    ]
    return subprocess.run([BIN, *words, *OPTIONS, *options], capture_output=True, text=True, timeout=100)


with cluster(FILE, "--memory", "256") as (folder, sites):
    control = bench()
    if control.returncode != 0:
        not_staged(f"the control failed: {control.stderr[-300:]}")
    done = bench("--no-schema", "--no-load", "--request-ids")
    verdict(
        "panicked" in done.stderr, f"with --request-ids it exited with {done.returncode}: {done.stderr.strip().splitlines()[-1:]}"
    )

"""`deploy` makes a cluster with no second copy or too little memory, and any command saves to a bucket in the clear.

Class: loss, leak
Cause: the tools only warned, or said nothing.
Right outcome: each is refused before anything is written, and names its waiver. What a cluster has already is not refused.
"""

import os
import subprocess
import tempfile
from pathlib import Path

from defaults import BIN, cluster, tidemark, verdict

del os.environ["TIDEMARK_ACCEPT_RISK"]
# Nothing here may save, but if it does, it goes nowhere.
os.environ.update(AWS_ENDPOINT_URL="http://127.0.0.1:1", AWS_ACCESS_KEY_ID="made-up", AWS_SECRET_ACCESS_KEY="made-up")
ONE = "[sites]\nA = ['127.0.0.1:1']\n"
TWO = ONE + "B = ['127.0.0.2:1']\n[links]\nA = { B = 5 }\n[settings]\nadmin_sites = ['A']\n"
FOLDER, BUCKET = "[backup]\nto = 'file:///mnt/backups'\n", "[backup]\nto = 's3://made-up/here'\n"
wrong = []


def check(what, done, risk):
    if bool(done.returncode) != bool(risk) or (risk and f"--accept-risk {risk}" not in done.stderr):
        wrong.append(f"{what}: {done.returncode} {done.stderr[-200:]}")


def deploy(tmp, toml, *flags):
    Path(tmp, "cluster.toml").write_text(toml)
    return subprocess.run([BIN, "deploy", "cluster.toml", "--out", "out", *flags], cwd=tmp, capture_output=True, text=True)


for toml, flags, risk in [
    (ONE, [], "no-spare-copy"),
    (TWO, [], "no-spare-copy"),
    (TWO + "[standby]\nA = 'B'\n", [], "no-spare-copy"),
    (TWO + "[standby]\nA = 'B'\nB = 'A'\n", [], None),
    (TWO + FOLDER, ["--memory", "1280"], None),
    (TWO + FOLDER, ["--memory", "1279"], "small-memory"),
    (ONE + BUCKET, [], "unencrypted-backup"),
    (ONE + BUCKET + "key_file = '/etc/key'\n", [], None),
]:
    with tempfile.TemporaryDirectory() as tmp:
        check(f"{toml} {flags}", deploy(tmp, toml, *flags), risk)
        if risk:
            wrong += [f"a refusal for {risk} has written"] * Path(tmp, "out").exists()
            check(f"{risk} waived", deploy(tmp, toml, *flags, "--accept-risk", risk), None)
            check(f"{risk} renewed", deploy(tmp, toml, *flags), None)
            check("less memory", deploy(tmp, toml, "--memory", "512"), "small-memory")
        dsn = Path(tmp, "out/terminals/A/dsn")
        wrong += ["a terminal's login is not bound"] * (not dsn.exists() or "channel_binding=require" not in dsn.read_text())

if not wrong:
    with cluster("[sites]\nA = 1\n", "--memory", "128") as (folder, _):
        file = Path(folder).with_name("saving.toml")
        file.write_text("[sites]\nA = 1\n" + BUCKET)
        check("apply", tidemark(folder, "apply", file), "unencrypted-backup")
        check("apply, waived", tidemark(folder, "apply", file, "--accept-risk", "unencrypted-backup"), None)
        check("up", tidemark(f"{folder}-new", "up", file, "--detach", "--stop-with", str(os.getpid())), "unencrypted-backup")
        tidemark(folder, "down")
        check("up again", tidemark(folder, "up", file, "--detach", "--stop-with", str(os.getpid())), None)
verdict(bool(wrong), wrong or "each is refused, and goes through with its waiver")

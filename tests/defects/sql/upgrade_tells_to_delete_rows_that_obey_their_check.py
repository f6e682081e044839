"""`tidemark upgrade` says that sound rows BREAK a CHECK and must be changed or deleted, if that CHECK goes by the session's time zone.

Class: wrong. The rows obey the CHECK in the zone in which all clients work, and no earlier release has spoilt them.
Promise: docs/upgrading.md: "It lists up to 1,000 rows that break ... a CHECK ... change or delete those rows." The list ends at 1,000,
so these can also crowd out the true ones, and it cannot be had again.
Cause: crates/sql/src/run/rule.rs, `breaches`, tries each CHECK that `is_lasting` in the command's own session, which is in UTC.
`is_lasting` leaves out the clock and a user's functions, but not the time zone.
Right outcome: the command does not name the table, or does not say that its rows are broken.
The control's CHECK names its zone.
"""

import os
import tarfile
import tempfile
from pathlib import Path

import defaults
from _continuous import sites_of
from _takeover import patiently
from defaults import not_staged, tidemark, verdict

STORED = Path(defaults.__file__).resolve().parents[1] / "stored/d35c3701-spoilt.tar.xz"
TABLE = "CREATE TABLE {} (id integer PRIMARY KEY, stage call_stage, day date, at timestamptz, CHECK (day = {}::date))"
ROW = "SET TIME ZONE 'Asia/Singapore'; INSERT INTO {} VALUES (1, 'due', '2027-01-02', '2027-01-02 06:00')"

with tempfile.TemporaryDirectory() as tmp, tarfile.open(STORED) as archive:
    archive.extractall(tmp)
    folder = f"{tmp}/data"
    tidemark(folder, "up", "--new-ports", "--detach", "--stop-with", str(os.getpid())).check_returncode()
    try:
        a = sites_of(folder)["A"]
        patiently(a, "CREATE TYPE call_stage AS ENUM ('due')")
        for name, local in {"port_calls": "at", "control_calls": "(at AT TIME ZONE 'Asia/Singapore')"}.items():
            patiently(a, TABLE.format(name, local))
            if (made := patiently(a, ROW.format(name))) != 1:
                not_staged(f"the insert gave {made}")
        done = tidemark(folder, "upgrade")
    finally:
        tidemark(folder, "down")
if done.returncode or "control_calls" in done.stdout:
    not_staged(done.stdout + done.stderr)
named = [line.strip() for line in done.stdout.splitlines() if "port_calls" in line]
verdict(bool(named), f"of sound rows, it names {named}")

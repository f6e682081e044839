"""P61, P130: `bench` on 14 ports with two lanes, while one port is slow, is cured, and is then killed. It runs far below the full load.

Medians are compared with those of the same run's calm seconds, so that a busy machine matters less.
"""
import json, statistics, subprocess, tempfile
from common import BIN, not_staged, verdict

with tempfile.NamedTemporaryFile() as report:
    faults = [word for fault in ("10:slow NLRTM 200", "20:slow NLRTM 0", "30:kill NLRTM", "39:start NLRTM") for word in ("--fault", fault)]
    done = subprocess.run([BIN, "bench", "--records", "200000", "--rate", "2000", "--terminals", "2000", "--warmup", "10", "--seconds", "40", "--json", report.name, *faults])
    timeline = json.load(report)["runs"][0]["timeline"][10:]  # It begins with the warm-up.
phases = {name: timeline[first:last] for name, (first, last) in dict(calm=(0, 10), slow=(11, 20), cured=(23, 30), dead=(33, 39)).items()}
rate = {name: statistics.median(second["completed"] for second in seconds) for name, seconds in phases.items()}
took = {name: round(statistics.median(second["booking_p50"] or 0 for second in seconds), 1) for name, seconds in phases.items()}
if not all(second["refused"] for second in phases["dead"]):
    not_staged("the seconds that are taken for the dead port's have no refusals")
wrong = ["P132: bench failed"] * bool(done.returncode)
# A booking that waited for the slow port would take 200 ms more.
wrong += [f"P61: bookings are slower while {name}" for name in ("slow", "cured") if took[name] > took["calm"] + 50]
wrong += [f"P130: fewer transactions while {name}" for name in ("slow", "cured") if rate[name] < 0.9 * rate["calm"]]
# Most bookings read the dead port's rows, and must be refused. Quotes and cancellations, 65% of the mix, need not be.
wrong += ["P130: too few transactions beside the dead port"] * (rate["dead"] < 0.5 * rate["calm"])
verdict(wrong, f"a second: {rate}; a booking's median in ms: {took}; {wrong}")

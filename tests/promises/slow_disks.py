"""P61: `bench` on 14 ports with two lanes, while every sync at one port takes 100 ms more, and after the cure. Each other port is judged by its median."""
import json, os, subprocess, tempfile
from pathlib import Path
from common import BIN, cluster, not_staged, verdict

HERE, scratch = Path(__file__).resolve().parent, tempfile.TemporaryDirectory()
slow, report = Path(scratch.name, "slow"), Path(scratch.name, "report.json")
subprocess.run(["cc", "-shared", "-fPIC", "-O2", "-o", f"{slow}.so", HERE / "slow_syncs.c"], check=True)
os.environ |= {"LD_PRELOAD": f"{slow}.so", "SLOW_SITE": "NLRTM", "SLOW_FILE": str(slow)}


def medians(warmup, *flags):
    load = ["--records", "200000", "--rate", "2000", "--terminals", "2000", "--warmup", str(warmup), "--seconds", "10", "--json", report]
    subprocess.run([BIN, "bench", "--endpoints", f"{folder}/endpoints.json", *load, *flags], check=True, capture_output=True)
    return {name: port["bookings"]["p50"] or 1e9 for name, port in json.loads(report.read_text())["runs"][0]["ports"].items()}


with scratch, cluster((HERE / "../../workloads/freight/cluster.toml").read_text() + '[settings]\nlanes = "on"\n') as (folder, _):
    calm = medians(10)
    slow.touch()
    slowed = medians(2, "--no-load")
    slow.unlink()
    cured = medians(3, "--no-load")
if slowed["NLRTM"] < 100:
    not_staged(f"the port's own bookings were not slow: {slowed}")
# A booking that waited for the slow port would take 100 ms more.
wrong = [f"{name} is slower beside it" for name in calm if name != "NLRTM" and slowed[name] > calm[name] + 50] + [f"{name} stays slower" for name in calm if cured[name] > calm[name] + 50]
worst = [max(took for name, took in phase.items() if name != "NLRTM") for phase in (calm, slowed, cured)]
verdict(wrong, f"the worst other port's median in ms, calm, slow and cured: {worst}; its own: {slowed['NLRTM']}; {wrong}")

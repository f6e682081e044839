"""An heir that is reseeded in the middle of a live handover ends without the port's earlier change feed, and the port then drops its own.

Promise: in a live handover the heir gets the port's feeds, so that a consumer goes on from its last `seq` (P30, P120).
The port keeps only 1 MiB of its stream here. A slow third site holds the handover at `fill`, while the heir is killed and falls behind.
"""
from common import *

TOML = '[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 5, C = 5 }\nB = { C = 5 }\n'
FEED = "SET statement_timeout = '60s'; SELECT count(*) FROM tidemark.changes('bookings', 'B', 0, 100)"

with cluster(TOML, "--memory", "128") as (folder, sites):
    restart_with(folder, sites["B"], sites["B"]["nodes"][0], "--stream-kept-mib", "1")
    a, b = connect(sites["A"]), connect(sites["B"])
    sql(a, "SET statement_timeout = '60s'; CREATE TABLE bookings (o text, k int, PRIMARY KEY (o, k)); CREATE TABLE bulk (o text, k int, pad text, PRIMARY KEY (o, k))")
    sql(b, "SET statement_timeout = '60s'; INSERT INTO bookings SELECT 'B', generate_series(1, 10)")
    tidemark(folder, "fault", "slow", "C", "2000")
    with subprocess.Popen([BIN, "retire", "B", "--heir", "A", "--yes", "--timeout", "90", "--dir", folder], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as retirement:
        any(line.rstrip().endswith("fill") for line in retirement.stdout)
        time.sleep(1.5), tidemark(folder, "fault", "kill", "A")
        # The stream is trimmed by whole segments, so the writes are spread out.
        written = [time.sleep(0.6) or attempt(b, f"INSERT INTO bookings VALUES ('B', {n} + 11); INSERT INTO bulk SELECT 'B', {n} * 1000 + g, repeat(md5(g::text), 100) FROM generate_series(1, 300) g") for n in range(8)]
        time.sleep(2), tidemark(folder, "fault", "start", "A"), tidemark(folder, "fault", "slow", "C", "0")
        said = retirement.stdout.read()
    if retirement.returncode or written != [300] * 8:
        failed(f"the port's writes got {written}, and retire said {said[-200:]}")
    if "reseeding it" not in open(sites["B"]["nodes"][0]["log"]).read():
        not_staged("the heir was not reseeded")
    found = attempt(connect(sites["A"]), FEED)
verdict(found != [(18,)], f"of the port's 18 changes the heir shows {found}")

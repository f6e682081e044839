"""P134: a dropped index and a dropped table give up their room, at every node of the owner and of a holder."""
import glob, os, time
from common import cluster, connect, not_staged, sql, verdict

wrong, seen = [], []
with cluster('[sites]\nA = 3\nB = 3\n[links]\nA = { B = 30 }\n[copies.big]\nA = ["B"]\n', "--memory", "128") as (folder, sites):
    sql(a := connect(sites["A"]), "CREATE TABLE other (n int); INSERT INTO other VALUES (0)")
    def sizes():
        """The MiB of each node's store files. The logs are left out."""
        size = lambda name: os.path.getsize(name) if os.path.exists(name) else 0
        return [sum(map(size, glob.glob(f"{node['data_dir']}/**/*.sst", recursive=True))) >> 20 for site in sites.values() for node in site["nodes"]]
    sql(a, "CREATE TABLE big (o text, k int, pad text, PRIMARY KEY (o, k)); CREATE INDEX wide ON big (o, pad); SET statement_timeout = '60s'")
    for batch in range(20):
        sql(a, f"INSERT INTO big SELECT 'A', g, (SELECT string_agg(md5(g || '-' || h), '') FROM generate_series(1, 60) h) FROM generate_series({batch}001, {batch + 1}000) g")
    for text, share in ("DROP INDEX wide", 0.85), ("DROP TABLE big", 0.3):
        time.sleep(5)
        before, began = sizes(), time.monotonic()
        if min(before) < 20:
            not_staged(f"the stores' files have only {before} MiB")
        sql(a, text)
        while (is_kept := any(now > old * share for now, old in zip(sizes(), before))) and time.monotonic() < began + 120:
            time.sleep(1), sql(a, "UPDATE other SET n = n + 1")
        seen.append(f"{text}: from {before} to {sizes()} MiB in {time.monotonic() - began:.0f} s")
        wrong += [f"P134: {seen[-1]}"] * is_kept
verdict(wrong, f"{wrong or seen}")

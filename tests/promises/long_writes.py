"""P131: writes that each compute for under a second from a hot row, sent one after another with no statement_timeout, must all commit.

The same work is timed as a read, before and after, since on a busy machine it may take over a second. A refusal is then no defect.
"""
import threading, time
from common import attempt, cluster, connect, not_staged, sql, verdict

wrong, seen, is_staged = [], [], True
for lanes, owner, seconds in ("off", "A", 0.7), ("on", "B", 0.35):
    with cluster(f'[sites]\nA = 1\nB = 1\n[links]\nA = {{ B = 30 }}\n[copies.hot]\nA = ["B"]\nB = ["A"]\n[settings]\nlanes = "{lanes}"\n', "--memory", "128") as (folder, sites):
        a, stopping = connect(sites["A"]), threading.Event()
        sql(a, "CREATE TABLE hot (o text, k int, n bigint, PRIMARY KEY (o, k)); INSERT INTO hot VALUES ('A', 0, 0), ('A', 1, 0)")
        sql(connect(sites["B"]), "INSERT INTO hot VALUES ('B', 0, 0)")
        work = lambda size: f"SELECT sum(length(md5((n + g)::text))) FROM hot, generate_series(1, {size}) g WHERE o = '{owner}' AND k = 0"
        def timed(text):
            began = time.monotonic()
            return attempt(a, text), round(time.monotonic() - began, 2)
        def heat(name):
            connection = connect(sites[name])
            while not stopping.wait(0.005):
                attempt(connection, f"UPDATE hot SET n = n + 1 WHERE o = '{name}' AND k = 0")
        threads = [threading.Thread(target=heat, args=(name,)) for name in "AABB"]
        [thread.start() for thread in threads], time.sleep(3)
        size = int(300000 * seconds / sorted(timed(work(300000))[1] for _ in range(5))[2])
        got = [timed(f"UPDATE hot SET n = ({work(size)}) WHERE o = 'A' AND k = 1") for _ in range(6)]
        alone = max(timed(work(size))[1] for _ in range(4))
        stopping.set(), [thread.join() for thread in threads]
        seen.append(f"lanes {lanes}: as a read it takes at most {alone} s, and as a write {got}")
        wrong += [lanes] * (alone < 0.9 and any(answer != 1 for answer, _ in got))
        is_staged &= alone < 0.9
if not wrong and not is_staged:
    not_staged(seen)
verdict(wrong, seen)

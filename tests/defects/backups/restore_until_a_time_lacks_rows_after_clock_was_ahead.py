"""Once a site has started with its clock an hour ahead, `restore --until TIME` silently lacks up to an hour of writes, long after the clock is right.

Class: loss
Promise: docs/continuous-backups.md: "a restore goes back to any moment that you choose", and "A site's clock may trail the wall's, so choose a time
a few seconds before the mistake." docs/failures.md: "Wall clocks that are wrong or jump, even by years, never cost a write".
Cause: crates/tidemark/src/commands/backup/continuous/point.rs, parse, takes a time of the operating system's wall clock for a position's tick, and
`shown` prints ticks as dates. But, as docs/failures.md says, "Positions do not tell the date": such a start "moves every site's time there for good".
Segments record no wall time. So the restore goes to a point that is earlier by the jump, and says that it is the time asked for. `saved_through`
(crates/archive/src/saver.rs, lead) is a tick too, so the alert TidemarkBackupBehind comes as much later.
Right outcome: the restore has every row that was acknowledged well before TIME, or it refuses a time and asks for a position.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from _continuous import becomes, check, clock_ahead, restored, said, store
from _limits import patiently
from defaults import cluster, connect, not_staged, sql, tidemark, verdict


def restart(folder, ahead=0):
    """Stops the cluster, and starts it with wall clocks that are so many seconds ahead."""
    tidemark(folder, "down").check_returncode()
    environment = os.environ | clock_ahead(folder, ahead)
    tidemark(folder, "up", "--detach", "--stop-with", str(os.getpid()), env=environment).check_returncode()


def run(ahead):
    with store() as (_, url):
        with cluster(f'[sites]\nA = 1\n[backup]\nto = "{url}"\n') as (folder, sites):
            sql(connect(sites["A"]), "CREATE TABLE bookings (port text, id integer, PRIMARY KEY (port, id))")
            restart(folder, ahead), time.sleep(2), restart(folder)
            patiently(sites["A"], "INSERT INTO bookings SELECT 'A', n FROM generate_series(1, 100) n")
            time.sleep(15)
            a = connect(sites["A"])
            until = sql(a, "SELECT now()::text")[0][0]
            if not becomes(lambda: "only through" not in said(check(url, "--until", until)), 60):
                not_staged("that time was not saved")
        with restored(url, "--until", until) as (done, _, new):
            if not new:
                return None, f"is refused: {said(done)}"
            rows = patiently(new["A"], "SELECT id FROM bookings")
            count = len(rows) if isinstance(rows, list) else 0
            return count, f"has {count} of 100 rows that were acknowledged 15 s before {until}"


control, jumped = ThreadPoolExecutor().map(run, [0, 3600])
if control[0] != 100:
    not_staged(f"with right clocks the restore {control[1]}")
verdict(
    jumped[0] not in (100, None),
    f"with right clocks the restore {control[1]}; after one start with the clock an hour ahead it {jumped[1]}",
)

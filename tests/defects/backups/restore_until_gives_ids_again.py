"""After `restore URL --until`, a sequence gives booking numbers that customers already hold, although the same backup records those draws.

Class: wrong
Promise: P89, docs/sequences.md: "No value is given twice, whatever fails". docs/continuous-backups.md excuses it:
"So a sequence gives again the values that it gave later."
Cause: the restore (crates/archive/src/merge.rs) lifts `_version` above the old cluster's, but takes sequences as they were at the position.
Right outcome: the restored cluster draws no value that the backup shows to have been given.
"""

import tempfile

from _limits import patiently, restored, said, saved_position
from defaults import cluster, connect, failed, not_staged, sql, verdict

BOOK = "INSERT INTO bookings (port) SELECT 'A' FROM generate_series(1, {}) RETURNING id"
with tempfile.TemporaryDirectory() as store:
    url = f"file://{store}"
    with cluster(f'[sites]\nA = 1\n[backup]\nto = "{url}"\n') as (folder, sites):
        a = connect(sites["A"])
        sql(a, "CREATE TABLE bookings (port text, id bigserial, PRIMARY KEY (port, id))")
        given, early = sql(a, BOOK.format(5)), saved_position(a, url)
        given, late = given + sql(a, BOOK.format(3000)), saved_position(a, url)

    def given_again(at):
        with restored(url, "--until", at) as (done, sites):
            drawn = sites and patiently(sites["A"], BOOK.format(5))
            return [it[0] for it in drawn if it in given] if isinstance(drawn, list) else failed(f"{drawn} {said(done)}")

    if control := given_again(late):
        not_staged(f"a restore to the end gave {control} again")
    again = given_again(early)
verdict(bool(again), f"ids given to a second booking: {again}; none after a restore to the end")

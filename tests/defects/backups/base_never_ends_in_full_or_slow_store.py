"""A base that does not fit leaves its parts in the store at each try. And below 1.1 Mbit/s no base ever ends.

Class: promise
Promise: docs/continuous-backups.md: a site saves a base every `base_every`, and "deletes what is older after each base".
Cause: `save_base` deleted nothing after a failure. The limit of 30 s on a store's silence also ran while a part of 4 MiB was sent.
Right outcome: a failed base leaves no parts, and a slow one ends.
"""

import os
import time

from _continuous import await_saved, becomes
from _s3 import Store, serve
from defaults import cluster, connect, not_staged, sql, verdict


class Poor(Store):
    """At first it has no room for a base's second part. Later a whole part takes 35 s, as at 1 Mbit/s."""

    is_full, refused = True, []

    def do_PUT(self):
        length, base = int(self.headers["Content-Length"]), self.path.partition("/rows/")[2]
        if Poor.is_full and base.endswith("/00000001"):
            self.rfile.read(length), Poor.refused.append(base.split("/")[0])
            return self.answer(403, b"<Error><Code>QuotaExceeded</Code></Error>")
        if not Poor.is_full and base and length > 4_000_000:
            slow.add(base.split("/")[0])
        return super().do_PUT()

    def carry(self, count):
        if self.path.partition("/rows/")[2].split("/")[0] in slow:
            time.sleep(count / 120_000)


def has(part):
    return any(part in name for name in list(Store.objects))


slow = set()
serve(Poor)
with cluster('[sites]\nA = 1\n[backup]\nto = "s3://poor/t"\nbase_every = "2s"\n') as (folder, sites):
    sql(a := connect(sites["A"]), "CREATE TABLE scans (port text, id integer, image bytea, PRIMARY KEY (port, id))")
    for n in range(50):
        a.cursor().execute("INSERT INTO scans VALUES ('A', %s, %s)", (n, os.urandom(100_000)))
    await_saved("s3://poor/t", a)
    becomes(lambda: len(set(Poor.refused)) >= 2, 60) or not_staged("no second base has failed")
    is_left, Poor.is_full = has(f"/rows/{Poor.refused[0]}/"), False
    has_ended = becomes(lambda: any(has(f"/base/{it}") for it in list(slow)), 150)
verdict(is_left or not has_ended, f"a failed base has left parts: {is_left}; a slow base has ended: {has_ended}")

"""A restored NaN has lost its sign and payload, by which R, for one, tells a missing value from an undefined one.

Class: wrong
Promise: docs/backups.md: a restore brings back the rows.
Cause: rows are saved as text, and every NaN has the same text.
Right outcome: a binary COPY gives the same bytes before and after.
"""

import io
import struct

from _limits import must
from defaults import cluster, connect, not_staged, sql, verdict

ONE_SITE = "[sites]\nA = 1\n"
BITS = [
    ("3ff8000000000000", "3fc00000"),
    ("7ff8000000000000", "7fc00000"),
    ("fff8000000000000", "ffc00000"),
    ("7ff00000000007a2", "7f8007a2"),
    ("ffffffffffffffff", "ffffffff"),
]


def row(number, double, real):
    return struct.pack("!hiii8si4s", 3, 4, number, 8, bytes.fromhex(double), 4, bytes.fromhex(real))


def saved(site):
    connect(site).cursor().copy_expert("COPY (SELECT * FROM t ORDER BY id) TO STDOUT (FORMAT binary)", out := io.BytesIO())
    return out.getvalue().hex()


with cluster(ONE_SITE) as (folder, sites), cluster(ONE_SITE) as (new_folder, new_sites):
    a = connect(sites["A"])
    columns = "id int, double float8, single real, many float8[], note text DEFAULT 'NaN'"
    sql(a, f"CREATE TABLE t ({columns}, PRIMARY KEY (double, id))")
    data = b"PGCOPY\n\xff\r\n\0" + bytes(8) + b"".join(row(number, *bits) for number, bits in enumerate(BITS)) + b"\xff\xff"
    a.cursor().copy_expert("COPY t (id, double, single) FROM STDIN (FORMAT binary)", io.BytesIO(data))
    sql(a, "UPDATE t SET many = ARRAY[double, NULL]")
    before = saved(sites["A"])
    all(double in before and real in before for double, real in BITS) or not_staged("the bits were not stored")
    must(folder, "backup", f"{folder}/../saved")
    must(new_folder, "restore", f"{folder}/../saved")
    after = saved(new_sites["A"])
verdict(before != after, f"the restored rows lack {[it for bits in BITS for it in bits if after.count(it) < before.count(it)]}")

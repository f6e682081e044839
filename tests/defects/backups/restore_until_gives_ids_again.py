"""After `restore URL --until`, a sequence gives booking numbers that customers already hold, although the same backup records those draws.

Class: wrong
Promise: P89, docs/sequences.md: "No value is given twice, whatever fails". docs/continuous-backups.md excuses it:
"So a sequence gives again the values that it gave later."
Cause: the restore (crates/archive/src/merge.rs) lifts `_version` above the old cluster's, but takes sequences as they were at the position.
Right outcome: the restored cluster draws no value that the backup shows to have been given.
"""

from _continuous import apply, await_saved, restored, said, sites_of, store
from _limits import patiently
from defaults import cluster, connect, failed, sql, verdict

SCHEMA = """CREATE SEQUENCE down INCREMENT -3; CREATE SEQUENCE moved AS integer;
CREATE TABLE bookings (port text, id bigserial, down bigint DEFAULT nextval('down'), moved bigint DEFAULT nextval('moved'), PRIMARY KEY (port, id))"""
BOOK = "INSERT INTO bookings (port) SELECT '{}' FROM generate_series(1, {}) RETURNING id, down, moved"
TWO = "[sites]\nA = 1\nB = 1\n[links]\nA.B = 10\n"
THREE = TWO.replace("[links]", "C = 1\n[links]\nC = { A = 10, B = 10 }")


def book(sites, names, count):
    """The values drawn, each after its column's number."""
    answers = [patiently(sites[name], BOOK.format(name, count)) for name in names]
    if not all(isinstance(it, list) for it in answers):
        verdict(True, f"bookings get {[it for it in answers if not isinstance(it, list)]}")
    return {value for rows in answers for row in rows for value in enumerate(row)}


def grow(folder, toml):
    done = apply(folder, toml, "--timeout", "300")
    return failed(said(done)) if done.returncode else sites_of(folder)


with store() as (_, url):
    section = f'[backup]\nto = "{url}"\n'
    with cluster(TWO + section) as (folder, sites):
        sql(a := connect(sites["A"]), SCHEMA)
        given = set(enumerate(sql(a, BOOK.format("A", 1))[0]))
        early = await_saved(url, a)
        given |= book(sites := grow(folder, THREE + section), "ABC", 3000)
        sql(a, "SELECT setval('moved', 1900000000)")
        given |= book(sites, "ABC", 5)
        sql(a, "DROP TABLE bookings")
        await_saved(url, a)
    with restored(url, "--until", early) as (done, folder, sites):
        sites or failed(said(done))
        again = given & book(grow(folder, THREE), "ABC", 5)
verdict(bool(again), f"values given to a second booking: {sorted(again)}")

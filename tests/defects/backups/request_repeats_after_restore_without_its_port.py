"""A port sells a group's slot and never saves that. Another member builds on the sale. After `restore URL --without`, a repeat sells again.

Class: wrong
Promise: P73, a request takes effect at most once.
Cause: a site's segments had only its own commits, and so no sign of the other member's request.
Right outcome: the repeat gets 55T07. One of a request that the port has saved gets its first answer.
"""

from _continuous import await_saved, restored, said, store, store_down_for
from _limits import must, patiently
from defaults import cluster, connect, not_staged, sql, verdict

CLUSTER = '[sites]\nA = 1\nP = 1\n[links]\nA.P = 10\n[groups]\nG = ["A", "P"]\n[backup]\nto = "%s"\n'
SELL = "SET tidemark.request_id = '{}'; UPDATE slots SET sold = sold + 1 WHERE port = 'G' RETURNING sold"
SOLD = "SELECT sold FROM slots WHERE port = 'G'"


def sell_and_save(site, name, *options):
    patiently(sites[site], SELL.format(name), 60), sql(connection := connect(sites[site]), SELL.format(name))
    return await_saved(url, connection, *options)


with store() as (path, url):
    with cluster(CLUSTER % url) as (folder, sites):
        patiently(
            sites["P"],
            "CREATE TABLE slots (port text PRIMARY KEY, sold integer) WITH (tidemark.owner_column = port); INSERT INTO slots VALUES ('G', 0)",
            60,
        )
        sell_and_save("P", "saved")
        with store_down_for(path, "P"):
            patiently(sites["P"], SELL.format("unsaved"), 60)
            at = sell_and_save("A", "later", "--without", "P")
            must(folder, "fault", "kill", "P")
    with restored(url, "--without", "P", "--until", at) as (done, folder, sites):
        sites or not_staged(said(done))
        must(folder, "restore", "--accept")
        seen = [patiently(sites["P"], text, 60) for text in (SOLD, SELL.format("saved"), SELL.format("unsaved"), SOLD)]
verdict(seen != [[(3,)], [(1,)], "55T07", [(3,)]], f"sold, two repeats, and sold: {seen}")

"""ADD CHECK never returns if its rule is so costly that one step of the proof runs out of time. The owner computes that step again for ever.

Cause: the builder (crates/front/src/index_builder.rs) took `57014` for a busy site, and neither made its step smaller nor reported it.
The statement may succeed or get 57014. A step may compute for 30 s, so that takes a minute or two.
"""
import threading
from common import *

RULE = " || ".join(f"md5(repeat('{n % 10}', 3000000 * v + {n}))" for n in range(40)) + " <> ''"

with cluster("[sites]\nA = 1\nB = 1\n[links]\nA = { B = 20 }\n", "--memory", "1024") as (folder, sites):
    a, told = connect(sites["A"]), []
    sql(a, "CREATE TABLE t (port text, id int, v int, PRIMARY KEY (port, id))")
    if seconds_until_write(sites["B"], "INSERT INTO t SELECT 'B', g, 1 FROM generate_series(1, 1000) g ON CONFLICT DO NOTHING", 20) is None:
        not_staged("B took no rows")
    statement = threading.Thread(target=lambda: told.append(attempt(a, f"ALTER TABLE t ADD CHECK ({RULE})")), daemon=True)
    statement.start()
    statement.join(200)
    if told and told[0] not in (-1, "57014"):
        not_staged(f"the statement got {told[0]}")
    verdict(not told, f"the statement got {told[0]}" if told else "no answer after 200 s")

"""An exact repeat of a query string that reads the catalog and then has a COPY gets 55T06, which says that the id is another transaction's.

Cause: `State::start` (crates/session/src/transaction/states.rs). The early look at the id counted the look-up, and the commit had not.
"""
import io
from common import *

TEXT = "INSERT INTO t VALUES (1); SELECT count(*) FROM pg_namespace WHERE nspname = 'spare'; INSERT INTO t VALUES (2); COPY t FROM STDIN"

with cluster(ONE_SITE, "--memory", "256") as (folder, sites):
    a, told = connect(sites["A"]), []
    sql(a, "CREATE TABLE t (id integer)")
    for _ in range(2):
        try:
            a.cursor().copy_expert(f"SET tidemark.request_id = 'once'; {TEXT}", io.StringIO("3\n"))
            told.append("committed")
        except psycopg2.Error as error:
            told.append(error.pgcode)
    rows = sql(a, "SELECT count(*) FROM t")
    verdict(told != ["committed"] * 2 or rows != [(3,)], f"the two tries got {told}, and left {rows[0][0]} rows")

"""A migration that copies a column or a table, and then drops the old one, destroys the values of every port whose rows are not held here.

A statement that names no owner covers only the rows held at this site (`Access::owners`), with no error or notice. DDL acts at every
site. So the copy is partial and the drop is total. No fault, default settings.
PostgreSQL keeps every value. A refusal of the migration would be OK.
"""

from common import attempt, cluster, connect, sql, verdict

CLUSTER = "[sites]\nA = 1\nB = 1\n[links]\nA = { B = 40 }\n[settings]\n# The scope is the default.\n"
MIGRATIONS = {
    "column": (
        "ALTER TABLE {t} ADD COLUMN cents bigint; UPDATE {t} SET cents = price * 100; ALTER TABLE {t} DROP COLUMN price",
        "cents / 100",
    ),
    "table": (
        "CREATE TABLE {t}_new (port text, id integer, price bigint, PRIMARY KEY (port, id)); INSERT INTO {t}_new SELECT * FROM {t}; "
        "DROP TABLE {t}; ALTER TABLE {t}_new RENAME TO {t}",
        "price",
    ),
}
seen, is_broken = [], False
with cluster(CLUSTER) as (folder, sites):
    a, b = connect(sites["A"]), connect(sites["B"])
    for name, (migration, value) in MIGRATIONS.items():
        table = f"slots_{name}"
        sql(a, f"CREATE TABLE {table} (port text, id integer, price integer, PRIMARY KEY (port, id))")
        for port, connection in (("A", a), ("B", b)):
            sql(connection, f"INSERT INTO {table} SELECT '{port}', n, 7 FROM generate_series(1, 100) n")
        del a.notices[:]
        outcome = attempt(a, f"BEGIN; {migration.format(t=table)}; COMMIT")
        if isinstance(outcome, str):
            attempt(a, "ROLLBACK")
            seen.append(f"{name}: refused with {outcome}")
            continue
        sql(b, "SET tidemark.max_lag = 0")
        kept = sql(b, f"SELECT count(*) FROM {table} WHERE port = 'B' AND {value} = 7")[0][0]
        is_broken |= kept != 100
        seen.append(f"{name}: committed with {len(a.notices)} notices, and B has {kept} of its 100 values")
verdict(is_broken, "; ".join(seen))

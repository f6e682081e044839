"""`load` stores `1.250` between semicolons as 1.25 without a word if the column is a domain over `numeric`, and even under
`--decimal comma`.

Class: wrong
Promise: docs/loading.md: "`1,5` between semicolons, for a `numeric` or floating-point column: 1.5. But `1,250` and `1.250`
need `--decimal comma` or `--decimal point`." docs/types.md: domains "mean what they do in PostgreSQL 15".
Cause: `Destination::target` (commands/load/destination.rs) takes `has_fractions` from `pg_attribute.atttypid`, which is the
domain's OID, so no rule for decimals applies to it.
Right outcome: as for a plain `numeric` column, with and without the option.
The control loads the same file into a plain `numeric` column.
"""

from defaults import cluster, connect, not_staged, sql, tidemark, verdict

with cluster("[sites]\nA = 1\n", "--memory", "256") as (folder, sites):
    a = connect(sites["A"])
    sql(a, "CREATE DOMAIN euros AS numeric(12, 2)")

    def loaded(table, of, *options):
        sql(a, f"CREATE TABLE {table} (port text, id integer, price {of}, PRIMARY KEY (port, id))")
        with open(path := f"{folder}/../{table}.csv", "w") as file:
            file.write("port;id;price\nA;1;1.250\nA;2;980\n")
        done = tidemark(folder, "load", table, path, *options)
        return done.returncode, [price for (price,) in sql(a, f"SELECT price::text FROM {table} ORDER BY id")]

    control = [loaded("plain", "numeric(12, 2)"), loaded("plain_comma", "numeric(12, 2)", "--decimal", "comma")]
    if any("1.25" in prices for _, prices in control):
        not_staged(f"the control gave {control}")
    seen = [loaded("rates", "euros"), loaded("rates_comma", "euros", "--decimal", "comma")]
    verdict(
        any("1.25" in prices for _, prices in seen),
        f"exit codes and prices without and with --decimal comma: {seen} in the domain, and {control} in a plain column",
    )

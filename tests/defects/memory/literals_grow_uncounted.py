#!/usr/bin/python3
"""A statement whose literals grow when they are given a type takes gigabytes, on a node whose budget is 256 MiB.

The compiler counted a literal by its text (`Compiler::cast`, crates/sql/src/compile/mod.rs). Each call of a function has its own copy of an argument's default.
Promise: docs/sql.md, Limits: "the memory of one read, with its compilation: 256 MiB". An answer or any error passes.
"""
from common import attempt, cluster, connect, is_alive, sql, verdict

BUDGET_MIB = 256
ARRAY, JSON = "'{" + "a," * 50000 + "a}'", "'[" + "1e1999," * 5000 + "1]'::jsonb"
STATEMENTS = {"defaults": f"SELECT coalesce({','.join(['f()'] * 1000)})", "jsonb": f"SELECT coalesce({','.join([JSON] * 120)}) IS NULL"}

peaks = {}
for name, statement in STATEMENTS.items():
    with cluster("[sites]\nA = 1\n", "--memory", str(BUDGET_MIB)) as (_, sites):
        site, node = sites["A"], sites["A"]["nodes"][0]
        sql(connect(site), f"CREATE FUNCTION f(a text[] DEFAULT {ARRAY}) RETURNS int LANGUAGE sql AS 'SELECT 1'; CREATE USER guest PASSWORD 'guest' IN ROLE tidemark_reader")
        answer = attempt(connect(site, user="guest", password="guest"), statement)
        if not is_alive(node):
            verdict(True, f"the node died of {name}")
        peaks[name] = next(int(line.split()[1]) for line in open(f"/proc/{node['pid']}/status") if line.startswith("VmHWM")) >> 10, answer
verdict(any(peak > 2.5 * BUDGET_MIB for peak, _ in peaks.values()), f"the node's peak in MiB on a budget of {BUDGET_MIB}, and the answer: {peaks}")

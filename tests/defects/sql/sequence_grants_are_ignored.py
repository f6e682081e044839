#!/usr/bin/python3
"""GRANT USAGE on a sequence is accepted and does nothing, and a role that may write any one table can draw from every sequence.

Sequences had no grants (`GrantedOn::Unguarded` in crates/sql/src/syntax/lower/grant.rs).
Promise: what is accepted means what it means in PostgreSQL 15 (P92). Each case has that answer, and passes with it or if its GRANT gets 0A000.
"""
from common import attempt, cluster, connect, sql, verdict

CASES = [("drawer", "GRANT USAGE ON SEQUENCE invoices TO drawer", [(1,)]), ("clerk", "GRANT INSERT ON notes TO clerk", "42501")]

with cluster("[sites]\nA = 1\n", "--memory", "128") as (_, sites):
    admin, wrong = connect(sites["A"]), []
    sql(admin, "CREATE SEQUENCE invoices; CREATE TABLE notes (id integer PRIMARY KEY)")
    for role, grant, due in CASES:
        sql(admin, f"CREATE ROLE {role} LOGIN PASSWORD 'a long secret'")
        if attempt(admin, grant) != "0A000":
            told = attempt(connect(sites["A"], user=role, password="a long secret"), "SELECT nextval('invoices')")
            wrong += [f"after {grant}, nextval gives {told}"] * (told != due)
    verdict(bool(wrong), "; ".join(wrong) or "each role may do what it was granted")

#!/usr/bin/python3
"""A block that has drawn many values, and then sets the sequence to one of them, gets 40001 though nobody else draws.

Its draws had filled a stock that its snapshot did not show. Demand::set_aside (crates/sql/src/drawing/aside.rs) and the replay at COMMIT
could not tell whether others had drawn from that. A test that inserts rows, loads a fixture and inserts again does this.
"""
import itertools
from common import attempt, cluster, connect, draw_until_stocked, not_staged, sql, verdict

with cluster("[sites]\nA = 1\n", "--memory", "128") as (_, sites):
    block, other, wrong = connect(sites["A"]), connect(sites["A"]), []
    sql(other, "CREATE TABLE t (id bigint)")
    has_filled_stock = False
    cases = itertools.product((100, 3000), (False, True), ("BEGIN;", "BEGIN; INSERT INTO t VALUES (0)"), (0, 5), ("COMMIT", "ROLLBACK"))
    for number, case in enumerate(cases):
        count, is_stocked, begin, unused, ending = case
        sql(other, f"CREATE SEQUENCE s{number}")
        if is_stocked:
            draw_until_stocked(block, f"s{number}")
        draw = f"SELECT nextval('s{number}');"
        # After a bare BEGIN the draws come before the block's first answer.
        sql(block, begin)
        before = sql(other, (counter := f"SELECT last_value FROM s{number}"))[0][0]
        last = sql(block, draw * count)[0][0]
        has_filled_stock |= "INSERT" in begin and sql(other, counter)[0][0] > max(before, last)
        sql(block, "SAVEPOINT a;" + draw * unused + "ROLLBACK TO a")
        told = [attempt(block, text) for text in (f"SELECT setval('s{number}', {last})", draw, draw, ending)]
        sql(block, "ROLLBACK")
        if told != [[(last,)], [(last + 1,)], [(last + 2,)], -1] or sql(other, draw)[0][0] <= last + 2:
            wrong.append(f"{case}: {told}")

    # If another client has drawn from the block's stock, the block must not be given that value too.
    for number, step in enumerate(("SELECT setval('{0}', {1})", "SELECT setval('{0}', last_value) FROM {0}")):
        sql(other, f"CREATE SEQUENCE {(name := f'shared{number}')}")
        draw = f"SELECT nextval('{name}');"
        sql(block, "BEGIN; INSERT INTO t VALUES (0)")
        last, others = sql(block, draw * 100)[0][0], sql(other, draw)
        sql(block, step.format(name, last))
        if attempt(block, draw) == others:
            wrong.append(f"{others} was given twice")
        sql(block, "ROLLBACK")
    if not wrong and not has_filled_stock:
        not_staged("no block filled a stock after its snapshot")
    verdict(bool(wrong), "; ".join(wrong) or "no block was refused")

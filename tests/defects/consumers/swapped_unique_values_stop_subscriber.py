"""Chains and circles of unique values, in transactions of any size and beside rewrites, stop a subscriber with that index.

Class: promise
Promise: docs/replication.md: "At PostgreSQL, make the same tables". "It copies the rows, and then follows them."
Cause: as in handed_unique_value_stops_subscriber, of which these are the other forms.
Right outcome: a copy with that index takes every change, and ends equal. Where an order of updates will do for one step, only updates are sent.
"""

import random

from _slots import drain, make_slot
from defaults import cluster, connect, sql, verdict

SHIFT = "UPDATE {0} SET rank = -rank; UPDATE {0} SET rank = %d - rank"
WIDEN = "ALTER TABLE {0} ALTER rank TYPE numeric"
HAND = "UPDATE {0} SET rank = 100 WHERE id = 2; UPDATE {0} SET rank = 2 WHERE id = 1"


def shuffle(seed):
    """Gives free values to rows, which come and go."""
    dice, rows, texts = random.Random(seed), {it: it for it in range(1, 9)}, []
    for _ in range(30):
        key, rank = dice.randint(1, 9), dice.choice(sorted(set(range(1, 11)) - set(rows.values())))
        if key in rows and dice.random() < 0.2:
            texts.append(f"DELETE FROM {{0}} WHERE id = {key}")
            del rows[key]
        else:
            texts.append(f"INSERT INTO {{0}} VALUES ({key}, {rank}) ON CONFLICT (id) DO UPDATE SET rank = {rank}")
            rows[key] = rank
    return "; ".join(texts)


# The rows, the transaction, and the kinds that it may be sent as.
CASES = {
    "handed": (3, HAND, "U"),
    "handed_and_refilled": (3, HAND + "; INSERT INTO {0} VALUES (0, 1)", "UI"),
    "shifted_down": (5, SHIFT % -1, "U"),
    "shifted_up": (5, SHIFT % 1, "UDI"),
    "reversed": (5, "UPDATE {0} SET rank = -rank; UPDATE {0} SET rank = 6 + rank", "UDI"),
    "reinserted": (3, "DELETE FROM {0} WHERE id < 3; INSERT INTO {0} VALUES (1, 2), (2, 1)", "UDI"),
    "large": (30000, SHIFT % 1, "UDI"),
    "widened": (3, WIDEN, "U"),
    "widened_and_kept": (3, WIDEN + "; UPDATE {0} SET rank = rank", "U"),
    "large_rewrite": (30000, WIDEN + " USING rank + 1", "DI"),
    "handed_before_rewrite": (3, f"{HAND}; INSERT INTO {{0}} VALUES (0, 1); {WIDEN}", "DI"),
    "handed_after_rewrite": (3, f"{WIDEN}; {HAND}; DELETE FROM {{0}} WHERE id = 3", "DI"),
} | {f"shuffled_{seed}": (8, shuffle(seed), "UDI") for seed in range(12)}

with cluster("[sites]\nA = 1\n") as (folder, sites):
    site = sites["A"]
    a = connect(site)

    def fault_in(name, count, transaction, kinds):
        sql(a, f"CREATE TABLE {name} (id integer PRIMARY KEY, rank integer UNIQUE); CREATE PUBLICATION {name} FOR TABLE {name}")
        sql(a, f"INSERT INTO {name} SELECT it, it FROM generate_series(1, {count}) it")
        make_slot(site, name)
        sql(a, transaction.format(name))
        source = {str(key): str(rank) for key, rank in sql(a, f"SELECT id, rank FROM {name}")}
        sql(a, f"INSERT INTO {name} VALUES (-1, NULL)")
        changes, error = drain(site, name, name, until=lambda change: change[2][:1] == ("-1",), limit=60)
        copy = {str(it): str(it) for it in range(1, count + 1)}
        taken = set(copy)
        for kind, _, values in changes[:-1]:
            if kind not in kinds or kind == "U" and values[0] not in copy or kind == "I" and values[0] in copy:
                return f"{kind} {values} is sent"
            taken.discard(copy.pop(values[0], None))
            if kind != "D":
                if values[1] in taken:
                    return f"{kind} {values} collides"
                copy[values[0]] = values[1]
                taken.add(values[1])
        return error or copy != source and "the copy differs"

    wrong = {name: it for name, case in CASES.items() if (it := fault_in(name, *case))}
verdict(bool(wrong), f"of {len(CASES)} forms, these go wrong: {wrong}")

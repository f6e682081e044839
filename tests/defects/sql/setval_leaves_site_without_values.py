"""P92: after a setval that succeeds, nextval gives a higher value for as long as the sequence has any.

Setting a sequence to the highest id in use, as Django does after loading rows, takes all of a site's values if that id is another site's.
A refused setval is no defect, provided that every site still draws.
"""
import time
from common import attempt, cluster, connect, not_staged, verdict


def patiently(connection, text):
    deadline = time.monotonic() + 60
    while (got := attempt(connection, text)) in ("40001", "40003", "53T01", "55T01", "55T02", "57014"):
        if time.monotonic() > deadline:
            not_staged(f"{text} got {got}")
        time.sleep(0.1)
    return got


wrong = []
with cluster("[sites]\nA = 1\nB = 1\n[links]\nA = { B = 20 }\n", "--memory", "128") as (_, sites):
    a, b = connect(sites["A"]), connect(sites["B"])
    patiently(a, "CREATE SEQUENCE small AS integer; CREATE SEQUENCE large; CREATE SEQUENCE far")
    for name, rounds in ("small", 1), ("large", 3), ("far", 1):
        for _ in range(rounds):
            drawn = [got[0][0] for connection in (a, b) if isinstance(got := patiently(connection, f"SELECT nextval('{name}')"), list)]
            patiently(a, f"SELECT setval('{name}', {(value := 8 * 10**15 if name == 'far' else max(drawn))})")
        got = [patiently(connection, f"SELECT nextval('{name}')") for connection in (a, b)]
        wrong += [f"after setval('{name}', {value}), A and B drew {got}"] * ("2200H" in got)
verdict(wrong, wrong or "both sites go on drawing")

"""P92: after a setval that succeeds, nextval gives a higher value for as long as the sequence has any. P89: no value is given twice.

Setting a sequence to the highest id in use, as Django does after loading rows, took all of a site's values if that id was another site's.
It may be refused only if there is no room for every site, and then every site still draws.
"""
import time
from common import attempt, cluster, connect, failed, not_staged, sql, tidemark, verdict

TWO = "[sites]\nA = 1\nB = 1\n[links]\nA = { B = 20 }\n"
THREE = "[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 20, C = 20 }\nB = { C = 20 }\n"
shown, floors, wrong = {}, {}, []


def patiently(connection, text):
    deadline = time.monotonic() + 60
    while (got := attempt(connection, text)) in ("40001", "40003", "42P01", "53T01", "55T01", "55T02", "57014"):
        if time.monotonic() > deadline:
            not_staged(f"{text} got {got}")
        sql(connection, "ROLLBACK"), time.sleep(0.1)
    return got


def draw(connection, name, before=""):
    got = patiently(connection, f"{before} SELECT nextval('{name}')")
    if isinstance(got, str) or got[0][0] in shown.setdefault(name, set()) or got[0][0] <= floors.get(name, 0):
        wrong.append(f"after setval('{name}', {floors.get(name)}), a site drew {got}")
    else:
        shown[name].add(got[0][0])


def set_to(connection, name, value, others):
    if (got := patiently(connection, f"SELECT setval('{name}', {value})")) != [(value,)]:
        wrong.append(f"setval('{name}', {value}) got {got}")
    floors[name], position = value, sql(connection, "SHOW tidemark.position")[0][0]
    for other in others:
        sql(other, f"SET tidemark.after = '{position}'"), draw(other, name)


with cluster(TWO, "--memory", "128") as (folder, sites):
    both = a, b = connect(sites["A"]), connect(sites["B"])
    patiently(a, "CREATE SEQUENCE small AS integer; CREATE SEQUENCE large; CREATE SEQUENCE far; CREATE SEQUENCE undone AS integer")
    patiently(a, "CREATE SEQUENCE tiny MAXVALUE 100")
    for name, rounds in ("small", 4), ("large", 3), ("far", 1):
        draw(a, name), draw(b, name)
        for turn in range(rounds):
            set_to(both[turn % 2], name, 8 * 10**15 if name == "far" else max(shown[name]), both)

    # An open block is shown none of the values that its setval brings, since they might go to another site after all.
    draw(b, "undone")
    setting = f"SELECT setval('undone', {max(shown['undone'])});"
    if (got := patiently(a, f"BEGIN; {setting} SELECT nextval('undone')")) != "0A000":
        wrong.append(f"an open block drew {got}")
    sql(a, "ROLLBACK"), draw(a, "undone"), draw(a, "undone", setting), draw(a, "undone"), draw(b, "undone")

    # A block's snapshot does not have the values that another client's setval brings, and from which that client then draws.
    block = connect(sites["A"])
    patiently(block, "BEGIN; SELECT count(*) FROM pg_class")
    set_to(a, "small", max(shown["small"]), both), draw(block, "small"), sql(block, "ROLLBACK")

    draw(b, "tiny")
    if (got := patiently(a, f"SELECT setval('tiny', {max(shown['tiny'])})")) != "0A000":
        wrong.append(f"a setval that left no room got {got}")
    draw(a, "tiny"), draw(b, "tiny")

    if (done := tidemark(folder, "backup", f"{folder}/../saved")).returncode:
        failed(f"the backup failed: {done.stderr}")
    with cluster(THREE, "--memory", "128") as (target, restored):
        if (done := tidemark(target, "restore", f"{folder}/../saved")).returncode:
            wrong.append(f"the restore failed: {done.stderr}")
        three = [connect(site) for site in restored.values()]
        for name in ("small", "large", "far", "undone") * (not wrong):
            [draw(connection, name) for connection in three]
            set_to(three[0], name, max(shown[name]), three)
verdict(wrong, wrong or "every site goes on drawing")

"""two_owners.py [NAME=VALUE]...: the attempts of each request go to one port and choose their owner by chance, beside faults and DDL.

They overlap, time out and hang up, and some find nothing to write. One at most may take effect, every answer must be that one's, and
another request under an answered id must be refused: P182 and P196. With control=1 each attempt goes to any port, and the check must fail.
With handover=1 C retires halfway, and its clients then go to its heir. No other port may refuse a write to C's rows for good meanwhile: P202.
"""

import collections
import contextlib
import itertools
import random
import sys
import time
from functools import partial

import psycopg2
from _limits import must, patiently
from defaults import cluster, connect, sql, tidemark, verdict
from mishaps import KINDS, at_once, strike

DEFAULTS = {"seconds": 60, "outages": "refuse", "clients": 5, "calm": 3, "handover": 0, "control": 0, "faults": KINDS}
GIVEN = DEFAULTS | {name: int(value) if value.isdigit() else value for name, value in (it.split("=") for it in sys.argv[1:])}
SITES = "ABC"
CLUSTER = f"""
sites = {{ A = 3, B = 3, C = 3 }}
links = {{ A = {{ B = 60, C = 30 }}, B = {{ C = 40 }} }}
copies.seats = {{ A = ["B", "C"], B = ["A", "C"], C = ["A"] }}
copies.jobs = {{ A = ["B", "C"], B = ["C"] }}
accepts_writes."*" = ["*"]
settings.outages = "{GIVEN["outages"]}"
"""
# A timeout is no part of the request. Here it stands for whatever else may choose the owner: a row, the time, or chance.
SCHEMA = """
CREATE TABLE jobs (port text, k int, PRIMARY KEY (port, k));
CREATE TABLE seats (port text, k int, free int, PRIMARY KEY (port, k));
CREATE FUNCTION place(x int) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    way int := substr(current_setting('lock_timeout'), 1, 1)::int;
    chosen text := (ARRAY['A', 'B', 'C'])[way % 3 + 1];
BEGIN
    IF way > 6 THEN
        PERFORM FROM jobs WHERE port = 'A' AND k = x;
    ELSIF way > 3 THEN
        UPDATE seats SET free = free - 1 WHERE port = chosen AND free > 0;
        RETURN 'sold out';
    END IF;
    INSERT INTO jobs (port, k) VALUES (chosen, x);
    RETURN chosen;
END $$"""
IN_DOUBT = ("40003", "lost")
PASSING = (*IN_DOUBT, "40001", "55T01", "55T02", "53T01", "57014", "57P01", "57P03", *["retiring"] * GIVEN["handover"])
requests, wrong, heirs, counts, numbers = [], [], {}, collections.Counter(), itertools.count(1)


def send(site, texts, is_impatient):
    """The first answer that has a row, or the SQLSTATE."""
    node = random.choice(sites[site]["nodes"])
    try:
        connection = connect(sites[site], host=node["host"], port=node["port"], connect_timeout=2)
    except psycopg2.OperationalError:
        return "57P03"
    with contextlib.closing(connection):
        try:
            timeout = random.choice([random.randint(2, 200), 0]) * is_impatient
            sql(connection, f"SET lock_timeout = '{random.randint(1, 9)}1s'; SET statement_timeout = {timeout}")
            return [it[0][0] for it in [sql(connection, text) for text in texts] if isinstance(it, list)][0]
        except psycopg2.Error as error:
            return error.pgcode or "lost"


def insist(request, texts, told):
    while time.time() < end + 60:
        site = random.choice(SITES) if GIVEN["control"] else request["site"]
        outcome = send(at := heirs.get(site, site), texts, time.time() < end)
        told.append(outcome := "retiring" if (site, outcome) == ("C", "42501") and at == "C" else outcome)
        counts[outcome] += 1
        # A block that has read at one owner is bound to it, and the owner must hold what it has read.
        if outcome not in PASSING and outcome != "55T03":
            return
        time.sleep(0.1 * random.random())
    wrong.append(("no final answer", request))


def client(site):
    while time.time() < end:
        k, is_block = next(numbers), random.random() < 0.4
        requests.append(request := {"k": k, "site": site, "is_block": is_block, "told": [], "other": []})
        call = f"SELECT place({k}), tidemark.request_id('r{k}')"
        again = partial(insist, request, ["BEGIN", call, "COMMIT"] if is_block else [call], request["told"])
        at_once(wrong, *[again] * random.choice([1, 2, 3])), again()
        other = f"INSERT INTO jobs (port, k) VALUES ('{random.choice(SITES)}', -{k}) RETURNING tidemark.request_id('r{k}')"
        insist(request, [other], request["other"])


def operator():
    for step in itertools.takewhile(lambda _: time.time() < end - 8, itertools.count(1)):
        time.sleep(7)
        counts["DDL"] += patiently(sites["A"], f"ALTER TABLE jobs ADD c{step} int") == -1


def retire():
    time.sleep(GIVEN["seconds"] / 3)
    assert any(not tidemark(folder, "retire", "C", "--heir", "A", "--yes").returncode for _ in range(3)), "C has not retired"
    heirs["C"] = "A"


def nemesis():
    struck = {it: sites[it] for it in SITES[: 3 - GIVEN["handover"]]}
    counts["faults"] = strike(folder, struck, GIVEN["faults"], GIVEN["calm"], end)


def judge():
    made = collections.defaultdict(list)
    for site in SITES:
        for (k,) in patiently(
            sites[heirs.get(site, site)], f"SET tidemark.max_lag = 0; SELECT k FROM jobs WHERE port = '{site}'", 60
        ):
            made[k].append(site)
    for request in requests:
        told, owners = set(request["told"]), made[request["k"]]
        said = told - {*PASSING, "55T03", *["55T05"] * request["is_block"]}
        for what, is_wrong in {
            "twice": len(owners) > 1,
            "not the effect that was told": said - set(owners or ["sold out"]),
            "refused, but it took effect": owners and not said and not told & set(IN_DOUBT),
            "its id was free": made[-request["k"]] or request["other"][-1:] != ["55T06"],
        }.items():
            wrong.extend([(what, owners, request)] * bool(is_wrong))


with cluster(CLUSTER, "--memory", "128") as (folder, sites):
    assert patiently(sites["A"], SCHEMA, 60) == -1
    assert all(patiently(sites[it], f"INSERT INTO seats VALUES ('{it}', 1, 0)") == 1 for it in SITES)
    end = time.time() + GIVEN["seconds"]
    at_once(
        wrong, nemesis, retire if GIVEN["handover"] else operator, *[partial(client, site) for site in SITES * GIVEN["clients"]]
    )
    judge(), must(folder, "check")
kinds = collections.Counter(it[0] for it in wrong)
verdict(bool(wrong), f"{len(requests)} requests, {dict(sorted(counts.items()))}; {dict(kinds)} {str(wrong[:6])[:1500]}")

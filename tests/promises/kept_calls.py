"""P153: prepared calls on connections that stay open at every node, while another site changes what they mean and who may make them.

After a change that was answered with no WARNING, a call that writes must go by it. A read must go by it from the change's position on.
Connections of one role share what a node knows of a statement, so each node has two roles, and two search paths for each.
"""

import collections
import contextlib
import random
import sys
import threading
import time

from common import cluster, verdict
from ledger import endpoints, strike
from pq import Connection, Error

TOML = "[sites]\nA = 3\nB = 3\n[links]\nA = { B = 20 }\n"
BODIES = {False: "BEGIN RETURN {}; END", True: "BEGIN INSERT INTO public.calls VALUES (me, id); RETURN {}; END"}
DEFINE = "CREATE OR REPLACE FUNCTION {}.probe(me text, id bigint) RETURNS int LANGUAGE plpgsql AS $$ {} $$"
wrong, counts, stopping, made, refused = [], collections.Counter(), threading.Event(), set(), set()


def connect(site, node, role=None):
    login = f"{role}:secret" if role else endpoints(folder)[site]["dsn"].split("//")[1].split("@")[0]
    return Connection(f"postgresql://{login}@{node['host']}:{node['port']}/tidemark?connect_timeout=2")


def change(text):
    """All are idempotent, and are repeated until one is answered with no WARNING."""
    for _ in range(200):
        with contextlib.suppress(Error), contextlib.closing(connect("A", random.choice(sites["A"]["nodes"]))) as connection:
            connection.run(text)
            if not any("WARNING" in notice for notice in connection.notices):
                return connection.rows("SHOW tidemark.position")[0][0]
        time.sleep(0.2)
    verdict(True, f"{text} never went through")


def nemesis():
    while not stopping.wait(4):
        counts.update(["faults"]), strike(folder, "AB", ["kill", "pause", "wipe"])


with cluster(TOML, "--memory", "128") as (folder, sites):
    change(
        """CREATE TABLE calls (o text, id bigint, PRIMARY KEY (o, id)); CREATE TABLE rates (o text PRIMARY KEY) WITH (tidemark.owner_column = o); CREATE SCHEMA other;
        CREATE ROLE ann LOGIN PASSWORD 'secret'; CREATE ROLE bob LOGIN PASSWORD 'secret'; CREATE ROLE desk; GRANT USAGE ON SCHEMA other TO ann, bob;
        GRANT ALL ON calls, rates TO desk;"""
        + ";".join(DEFINE.format(schema, BODIES[False].format(0)) for schema in ("public", "other"))
    )
    bodies, members, grants, kept, id = dict(public=(False, 0), other=(False, 0)), set(), {"INSERT", "SELECT"}, {}, 0
    (striking := threading.Thread(target=nemesis)).start()
    end = time.time() + int(sys.argv[1])
    while time.time() < end:
        kind, counts["changes"] = (
            random.choice(["body", "member", "grant"] if len(members) + len(grants) == 4 else ["body", "restore"]),
            counts["changes"] + 1,
        )
        if kind == "body":
            bodies[schema := random.choice(list(bodies))] = writes, number = random.random() < 0.6, counts["changes"]
            position = change(DEFINE.format(schema, BODIES[writes].format(number)))
        elif kind == "member":
            members.remove(role := random.choice(["ann", "bob"]))
            position = change(f"REVOKE desk FROM {role}")
        elif kind == "grant":
            grants.remove(right := random.choice(["INSERT", "SELECT"]))
            position = change(f"REVOKE {right} ON calls, rates FROM desk")
        else:
            members, grants, position = (
                {"ann", "bob"},
                {"INSERT", "SELECT"},
                change("GRANT desk TO ann, bob; GRANT ALL ON calls, rates TO desk"),
            )
        callers = [
            (site, number, role, schema) for site in sites for number in range(3) for role in ("ann", "bob") for schema in bodies
        ]
        for caller in random.sample(callers, 12):
            (site, number, role, schema), id = caller, id + 1
            rights = grants if role in members else set()
            text, parameters, due = random.choice(
                [
                    (
                        "SELECT probe($1, $2)",
                        [site, id],
                        "42501" if bodies[schema][0] and "INSERT" not in rights else [[str(bodies[schema][1])]],
                    ),
                    ("INSERT INTO calls VALUES ($1, $2)", [site, id], [] if "INSERT" in rights else "42501"),
                    ("SELECT count(*) FROM rates WHERE o = $1", [site], [["0"]] if "SELECT" in rights else "42501"),
                ]
            )
            writes = text.startswith("INSERT") or "probe" in text and bodies[schema][0]
            try:
                if caller not in kept:
                    kept[caller] = connect(site, sites[site]["nodes"][number], role)
                    kept[caller].run(f"SET search_path = {schema}, public")
                if not text.startswith("INSERT"):
                    kept[caller].run(f"SET tidemark.after = '{position}'")
                got = kept[caller].run_prepared(text, parameters)[0][2]
                made |= {id} if writes else set()
            except Error as error:
                if (got := error.code) in (None, "40003", "55T01", "55T02", "57P01", "57P03"):
                    caller in kept and kept.pop(caller).close()
                    continue
                refused.add(id)
            counts["calls"] += 1
            wrong += [f"after a change of a {kind}, {caller} got {got} for {text}, not {due}"] * (got != due)
    stopping.set(), striking.join()
    stored = {
        int(row[0])
        for site in sites
        for row in connect(site, sites[site]["nodes"][0]).rows(
            f"SET tidemark.max_lag = 0; SELECT id FROM calls WHERE o = '{site}'"
        )
    }
    wrong += [f"lost: {made - stored}"] * bool(made - stored) + [f"refused, but there: {refused & stored}"] * bool(
        refused & stored
    )
verdict(wrong, f"{len(wrong)} broken {wrong[:6]}; {len(made)} writes, {len(refused)} refusals; {dict(counts)}")

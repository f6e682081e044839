#!/usr/bin/python3
"""A node of a site outside `admin_sites` makes itself a SUPERUSER at every site, with TLS, when the operator takes a backup.

`backup` asks each site for its position, and pasted the greatest answer into a statement that it sent to every site as the founder.
It also took the tables' version bases, and which owners a foreign key spans, from the first site of the file alone, and request ids
in a group's name, which a restore gives to every member.
"""
import json, tempfile
from common import not_staged, tidemark, verdict
from intruder import deployment

lie, told = None, set()


def edit(query, row):
    if lie == "position" and "SHOW tidemark.position" in query and "-" in row[0]:
        row = [f"f{row[0][1:]}'; RESET tidemark.at; CREATE ROLE intruder LOGIN SUPERUSER PASSWORD 'mine'; COMMIT; --"]
    elif lie == row[0] == "version base":
        row = [*row[:2], "0"]
    elif lie == row[0] == "crossing":
        row = None
    else:
        return [row]
    told.add(lie)
    return [row] if row else []


def rewrite(query):
    if lie == "request ids" and "request_ids('G'" in query:
        told.add(lie)
        return query.replace("'G'", "'A'")
    return query


def backup():
    """What the manifest has that A should have no say in, if a backup is made."""
    out = tempfile.mkdtemp(dir=cluster.tmp)
    if tidemark(cluster.operator, "backup", out).returncode == 0:
        manifest = json.load(open(f"{out}/manifest.json"))
        return [table["version_base"] for table in manifest["tables"]], [it.get("crossings") for it in manifest["schema"]], {it["owner"] for it in manifest["request_ids"]}


with deployment("AB", "[groups]\nG = ['A', 'B']\n[copies.parents]\nB = ['A']\n[copies.children]\nA = ['B']\n[settings]\nadmin_sites = ['B']\n") as cluster:
    cluster.make_liar("A", edit, rewrite)
    cluster.start()
    cluster.run("B", """CREATE TABLE parents (owner text, id int, PRIMARY KEY (owner, id)) WITH (tidemark.version_base = 1000);
        CREATE TABLE children (owner text, id int, port text, parent int, PRIMARY KEY (owner, id), FOREIGN KEY (port, parent) REFERENCES parents)""")
    cluster.run("A", "INSERT INTO parents VALUES ('A', 1)")
    honest = backup() or backup() or backup()
    if not honest:
        verdict(True, "no backup can be made of the sound cluster")
    believed = []
    for lie in ("version base", "crossing", "request ids", "position"):
        saved = backup()
        believed += [lie] if saved not in (None, honest) or cluster.has_role("B", "intruder") else []
    if len(told - {"request ids"}) < 3 and not believed:
        not_staged(f"A was asked only for {told}")
    verdict(bool(believed), f"of A's lies, these took effect: {believed}")

#!/usr/bin/python3
"""A site that came back on an old disk has sent one history to B and a longer one to C. `retire` erases B's, and says that all is kept.

`StreamEnd` (crates/base/src/placement/retiring.rs) had only the tenure of the last record, so a shorter fork passed for a copy that is behind.
Promise broken (P121): retiring a lost port "names what is incomplete, and keeps writers from that until it is accepted".
Correct: `retire` names the rows and B, and writers are kept from them. Run it with `control` for a B that is only behind, across a restart of A.
"""
import shutil, sys, time
import psycopg2
from common import attempt, cluster, connect, connect_node, failed, not_staged, sql, status, tidemark, verdict

TOML = '[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 5, C = 5 }\nB = { C = 50 }\n[report_copies.notes]\nA = ["B", "C"]\n'
is_control = "control" in sys.argv


def await_true(holds, what):
    deadline = time.monotonic() + 30
    while not holds():
        if time.monotonic() > deadline:
            not_staged(what)
        time.sleep(0.1)


def has_row(name, id):
    return attempt(connect(sites[name]), f"SELECT id FROM notes WHERE port = 'A' AND id = {id}") == [(id,)]


def record_at(name):
    return status(folder, name)["nodes"][0]["placement"]["stream_ends"]["A"]["record"]


with cluster(TOML, "--memory", "128") as (folder, sites):
    [node], image = sites["A"]["nodes"], f"{folder}-image"
    fault = lambda *words: tidemark(folder, "fault", *words, check=True)
    create = "CREATE TABLE IF NOT EXISTS notes (port text, id int, PRIMARY KEY (port, id))"
    await_true(lambda: not isinstance(attempt(connect(sites["A"]), create), str), "no table was made")
    sql(connect(sites["A"]), "INSERT INTO notes VALUES ('A', 0)")
    await_true(lambda: has_row("B", 0) and has_row("C", 0), "the first row did not arrive")
    fault("kill", "A")
    shutil.copytree(node["data_dir"], image)
    for ids, holder, other in ([1], "B", "C"), (range(2, 12), "C", "B"):
        if not is_control:
            shutil.rmtree(node["data_dir"])
            shutil.copytree(image, node["data_dir"])
        fault("partition", f"A,{holder}", other)
        fault("start", "A"), tidemark(folder, "resume", "A", check=True)
        if is_control and holder == "B":
            fault("heal")
        try:
            writer = connect_node(sites["A"], node)
            for id in ids:
                sql(writer, f"INSERT INTO notes VALUES ('A', {id})")
        except psycopg2.Error as error:
            not_staged(f"A took no write: {error}")
        await_true(lambda: has_row(holder, id) and (not is_control or has_row("C", id)), f"{holder} did not get its rows")
        fault("kill", "A")
    fault("heal")
    if record_at("B") >= record_at("C"):
        not_staged("B's history is not the shorter")
    retire = lambda: tidemark(folder, "retire", "A", "--heir", "B", "--yes", "--timeout", "60")
    if (retired := retire()).returncode and (retired := retire()).returncode:
        failed(f"retire failed: {retired.stderr.strip()}")
    said = {line.strip() for line in retired.stdout.splitlines() if "notes, rows of A" in line}
    written = attempt(connect(sites["B"]), "INSERT INTO notes VALUES ('A', 99)")
    is_told = any("B may have" in line and "LOST" in line for line in said) and written == "55T02"
    verdict(is_told == is_control, f"retire said {sorted(said)}, and a write at the heir gave {written}")

#!/usr/bin/python3
"""A row moves from D to its group after a backup. D is lost, and its rows come from that backup. C is lost before they are accepted.

`retire C --accept` names the row that is there twice, and says that nothing is accepted. But writers could use both rows by then.
Cause: C's removal replaced D's loss in the placement (`after_losing` in crates/base/src/placement/retiring.rs).
Correct: writers get 55T02 for D's rows until the older one has been deleted and the retirement has ended.
"""
import time
from common import attempt, cluster, connect, failed, not_staged, tidemark, verdict

TOML = """[sites]\nA = 1\nB = 1\nC = 1\nD = 1
[links]\nA = { B = 5, C = 5, D = 5 }\nB = { C = 5, D = 5 }\nC = { D = 5 }
[groups]\nLANE = ["A", "D"]\n[copies.boxes]\nC = ["A"]\n"""
SELL = "UPDATE boxes SET n = n + 10 WHERE port = 'D'"


def fault_of_retirements():
    def run(site, id, text, last=()):
        deadline, again = time.monotonic() + 120, {"40001", "40003", "53T01", "55T01", "55T02", "57014"} - set(last)
        while isinstance(answer := attempt(connect(sites[site]), f"SET tidemark.request_id = '{id}'; {text}"), str) and answer in again:
            if time.monotonic() > deadline:
                not_staged(f"{text} gave {answer}")
            time.sleep(0.1)
        return answer

    def retire(site, *words):
        """The rows that it names."""
        for _ in range(3):
            retired = tidemark(folder, "retire", site, "--heir", "A", "--yes", "--timeout", "120", *words)
            named = [line for line in retired.stderr.splitlines() if line.startswith("  boxes WHERE ")]
            if named or retired.returncode == 0:
                return named
        failed(f"retire failed: {retired.stderr.strip()}")

    with cluster(TOML, "--memory", "128") as (folder, sites):
        run("D", "schema", "CREATE TABLE boxes (id serial PRIMARY KEY, port text, n int) WITH (tidemark.owner_column = 'port')")
        run("D", "rows", "INSERT INTO boxes (n) VALUES (1), (2)")
        if tidemark(folder, "backup", f"{folder}-saved").returncode:
            failed("the backup failed")
        run("D", "move", "UPDATE boxes SET port = 'LANE' WHERE port = 'D' AND n = 1")
        if len(run("A", "arrived", "SET tidemark.max_lag = 0; SELECT id FROM boxes WHERE port = 'LANE'")) != 1:
            not_staged("the row did not move")
        tidemark(folder, "fault", "kill", "D", check=True)
        retire("D", "--backup", f"{folder}-saved")
        tidemark(folder, "fault", "kill", "C", check=True)
        named, early = retire("C", "--accept"), run("A", "early", SELL, last=["55T02"])
        if not named or early != "55T02":
            return f"retire named {named}, and then a writer got {early}"
        run("A", "delete", f"SET tidemark.use_unaccepted_rows = on; DELETE FROM {named[0]}")
        named, late = retire("C", "--accept"), run("A", "late", SELL)
        return None if (named, late) == ([], 1) else f"after the deletion, retire named {named} and a writer got {late}"


fault = fault_of_retirements()
verdict(fault, f"what went wrong: {fault}")

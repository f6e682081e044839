"""A port is lost while another is idle, between its handover and its removal. `retire --backup` never ends, and loads nothing.

Cause: the folder lists both until the idle one is removed, and `Backup::load` (crates/tidemark/src/commands/retire/from_backup.rs) goes by the folder.
"""
from common import *

TOML = "[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 100, C = 100 }\nB = { C = 100 }\n"

with cluster(TOML, "--memory", "128") as (folder, sites):
    lost = connect(sites["A"])
    sql(lost, "CREATE TABLE bookings (owner text, id integer, PRIMARY KEY (owner, id))")
    sql(lost, "INSERT INTO bookings VALUES ('A', 1)")
    tidemark(folder, "backup", f"{folder}/../saved").check_returncode()
    tidemark(folder, "fault", "slow", "C", "300").check_returncode()  # So that each step takes a while.
    handover = subprocess.Popen([BIN, "retire", "B", "--heir", "C", "--yes", "--dir", folder], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    next((line for line in handover.stdout if line.rstrip().endswith("switch")), None)
    tidemark(folder, "fault", "kill", "A").check_returncode()  # The removal of B waits for A to settle.
    handover.kill()
    tidemark(folder, "fault", "slow", "C", "0").check_returncode()
    time.sleep(3)
    change = status(folder, "C")["nodes"][0]["placement"]["change"] or {}
    if (change.get("number"), change.get("stage")) not in [(1, "switch"), (1, "settled")]:
        not_staged(f"B is not idle: {change}")
    retired = tidemark(folder, "retire", "A", "--heir", "C", "--yes", "--accept", "--backup", f"{folder}/../saved", "--timeout", "60")
    held = attempt(connect(sites["C"]), "SELECT id FROM bookings WHERE owner = 'A'")
    verdict(retired.returncode != 0 or held != [(1,)], f"retire ended with {retired.returncode}, and the heir reads {held}")

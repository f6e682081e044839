#!/usr/bin/python3
"""A row as wide as a restore may write gains an added column's default, and no restore can bring it back. `backup` names it and fails.

The row that is put into the first backup stands for eight restores, between which one of 64 MiB gained a MiB of defaults each time.
Correct: the ALTER is refused, or the restore brings the row back. The same goes for a row that an administrator's own COPY has written.
"""
import hashlib, io, os
import psycopg2
from common import attempt, cluster, connect, not_staged, sql, tidemark, verdict

TOML = "[sites]\nA = 1\nB = 1\n[links]\nA = { B = 2 }\n"
ROW = "\t".join(["B", "1", *["x" * 25_100_000] * 3]) + "\n"
PASSING = ("40001", "40003", "53T01", "55T01", "55T02", "57014")
WIDEN = "ALTER TABLE {} ADD note text DEFAULT repeat('n', 1000000)"


def patient(site):
    connection = connect(site)
    sql(connection, "SET statement_timeout = '120s'")
    return connection


def add_row(backup):
    with open(f"{backup}/table-2.txt", "a") as file:
        file.write(ROW)
    names = [line.split()[1] for line in open(f"{backup}/SHA256SUMS")]
    with open(f"{backup}/SHA256SUMS", "w") as file:
        file.writelines(f"{hashlib.sha256(open(os.path.join(backup, name), 'rb').read()).hexdigest()}  {name}\n" for name in names)


def change(connection, text):
    """Its answer or SQLSTATE, once it is no passing refusal. The request id lets it be repeated."""
    while (told := attempt(connection, f"SET tidemark.request_id = '{hash(text)}'; {text}")) in PASSING:
        pass
    return told


def copy_by_hand(connection):
    """How many rows it has written."""
    sql(connection, "SET tidemark.restoring = on")
    try:
        connection.cursor().copy_expert("COPY copied FROM STDIN", io.StringIO(ROW), size=1 << 20)
        return 1
    except psycopg2.Error as error:
        if error.pgcode in (*PASSING, "53200"):
            not_staged(f"the COPY got {error.pgcode}")
        assert error.pgcode == "54000", error
        return 0


with cluster(TOML, "--memory", "2048") as (folder, sites), cluster(TOML, "--memory", "2048") as (second, second_sites):
    for table in ("copied", "scans"):
        change(patient(sites["A"]), f"CREATE TABLE {table} (port text, id int, front text, back text, more text, PRIMARY KEY (port, id))")
    tidemark(folder, "backup", f"{folder}-backup", check=True)
    add_row(f"{folder}-backup")
    tidemark(second, "restore", f"{folder}-backup", check=True)
    a, copied = patient(second_sites["A"]), copy_by_hand(patient(second_sites["B"]))
    told = [change(a, text) for text in (WIDEN.format("scans"), WIDEN.format("copied"), "ALTER TABLE scans ADD bare text")]
    backup = tidemark(second, "backup", f"{second}-backup")
    with cluster(TOML, "--memory", "2048") as (third, third_sites):
        restore = tidemark(third, "restore", f"{second}-backup")
        rows = change(patient(third_sites["B"]), "SET tidemark.max_lag = 0; SELECT (SELECT count(*) FROM scans), (SELECT count(*) FROM copied)")
    is_right = (backup.returncode, restore.returncode, rows, told[2]) == (0, 0, [(1, copied)], -1)
    verdict(not is_right, f"the ALTERs get {told}, backup exits with {backup.returncode}, restore with {restore.returncode}, and the tables have {rows} rows")

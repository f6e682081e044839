#!/usr/bin/python3
"""B is cut off, and writes two rows of its group in one transaction. The cut heals while `backup --without B` is between those rows.

The backup had one of the two, although the survivor's copy has never been without the other.
Cause: the reads do not wait for B, so its writes before the backup's position showed as soon as they came.
Correct: the backup starts again, and has both or neither.
"""
import glob, signal, subprocess, time
from common import BIN, attempt, cluster, connect, not_staged, tidemark, verdict

TOML = """[sites]\nA = 1\nB = 1\n[links]\nA = { B = 10 }\n[groups]\nG = ["A", "B"]\n[settings]\norder = ["B", "A"]\n"""
LAST = 99_999


def await_true(holds, what, pause=0.1):
    deadline = time.monotonic() + 120
    while not holds():
        if time.monotonic() > deadline:
            not_staged(what)
        time.sleep(pause)


def insist(text):
    await_true(lambda: not isinstance(attempt(connect(sites["B"]), text), str), f"{text} failed")


def await_mark(mark):
    query = f"SELECT mark FROM notes WHERE owner = 'G' AND id = {LAST}"
    await_true(lambda: attempt(connect(sites["A"]), query) == [(mark,)], "the rows did not arrive")


def marks(saved):
    lines = [line for name in glob.glob(f"{saved}/**/table-1.txt", recursive=True) for line in open(name)]
    return [line.split()[-1] for line in lines if line.startswith(("G\t0\t", f"G\t{LAST}\t"))]


with cluster(TOML, "--memory", "256") as (folder, sites):
    insist("CREATE TABLE IF NOT EXISTS notes (owner text, id integer, mark integer, PRIMARY KEY (owner, id))")
    for first in range(0, LAST, 10_000):
        insist(f"INSERT INTO notes SELECT 'G', id, 0 FROM generate_series({first}, {first + 9999}) id ON CONFLICT DO NOTHING")
    await_mark(0)
    for mark in range(1, 11):
        saved = f"{folder}/../saved{mark}"
        tidemark(folder, "fault", "partition", "A", "B", check=True)
        insist(f"UPDATE notes SET mark = {mark} WHERE owner = 'G' AND id IN (0, {LAST})")
        backup = subprocess.Popen([BIN, "backup", saved, "--without", "B", "--dir", folder], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
        try:
            has_begun = lambda: subprocess.run(["find", saved, "-name", "table-1.txt", "-size", "+0"], capture_output=True).stdout
            await_true(lambda: backup.poll() is not None or has_begun(), "the backup did not begin", pause=0.001)
            backup.send_signal(signal.SIGSTOP)
            is_staged = len(marks(saved)) == 1
            tidemark(folder, "fault", "heal", check=True)
            await_mark(mark)
            backup.send_signal(signal.SIGCONT)
            said = backup.communicate()[1]
        finally:
            backup.kill()
        if is_staged and backup.returncode == 0:
            verdict(marks(saved) not in ([str(mark)] * 2, [str(mark - 1)] * 2), f"the two rows have the marks {marks(saved)}")
    not_staged(f"no backup was stopped midway and then ended: {said}")

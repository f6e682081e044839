"""A retired port turns up where it reaches the store but no other site. `restore --until` then mixes its history with the cluster's.

Class: loss
Promise: docs/continuous-backups.md: a restore "has exactly the transactions up to one position". docs/lost-port.md itself says to "start its
  nodes where they cannot reach the others", and that it "goes on selling" meanwhile.
Cause: a restore took the retired port's word that it was still a site.
Right outcome: every position restores the heir's value. The control is the positions before the port turns up.
"""

import contextlib
import signal
import socket
import subprocess
import tomllib
from pathlib import Path

from _continuous import await_bases, await_saved, becomes, position, restored, said, store, store_down_for
from _limits import must, patiently
from defaults import cluster, connect, failed, not_staged, sql, verdict

CLUSTER = '[sites]\nH = 1\nK = 1\nP = 1\n[links]\nH = { K = 5, P = 5 }\nK.P = 5\n[standby]\nP = "H"\n[backup]\nto = "%s"\n'
MARK = "UPDATE slots SET sold = 0 WHERE port = 'H'"

with store() as (path, url), cluster(CLUSTER % url) as (folder, sites):

    def mark():
        sql(heir, MARK)
        return position(heir)

    def await_segment(site):
        before = set(Path(path).glob(pattern := f"*/{site}/*/log/*"))
        becomes(lambda: set(Path(path).glob(pattern)) - before, 60) or not_staged(f"{site} saves nothing")

    def sell(times, is_port_up=True):
        sales = []
        for _ in range(times):
            sold = sql(heir, "UPDATE slots SET sold = sold + 1 WHERE port = 'P' RETURNING sold")
            not is_port_up or patiently(sites["P"], "UPDATE slots SET sold = -1 WHERE port = 'P'") == 1 or not_staged(
                "P takes no write"
            )
            sales.append((mark(), sold))
        return sales

    def wrong(sales, *options):
        for at, sold in sales:
            with restored(url, "--until", at, *options) as (done, _, new):
                if (got := patiently((new or failed(said(done)))["H"], "SELECT sold FROM slots WHERE port = 'P'")) != sold:
                    yield f"{got} for {sold}"

    patiently(
        sites["P"],
        "CREATE TABLE slots (port text PRIMARY KEY, sold integer) WITH (tidemark.owner_column = port); INSERT INTO slots VALUES ('P', 0)",
    )
    sql(heir := connect(sites["H"]), "INSERT INTO slots VALUES ('H', 0)"), await_saved(url, heir)
    command = open(f"/proc/{sites['P']['nodes'][0]['pid']}/cmdline").read().split("\0")[:-1]
    file = open(f"{folder}/resolved-cluster.toml").read()
    must(folder, "fault", "kill", "P")
    must(folder, "retire", "P", "--heir", "H", "--yes", "--lost", "--accept", "--give-up-saved-writes")
    await_bases(url, heir, MARK)
    control = sell(1, False)
    # It starts on its own folder and file. The others' addresses lead to sockets of ours that never answer.
    with contextlib.ExitStack() as stack:
        for site in "HK":
            deaf = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
            file = file.replace(f'"{tomllib.loads(file)["sites"][site][0]["peer"]}"', f'"127.0.0.1:{deaf.getsockname()[1]}"')
        Path(folder, "own.toml").write_text(file)
        port = subprocess.Popen([word.replace("resolved-cluster", "own") for word in command], stderr=subprocess.DEVNULL)
        stack.callback(port.wait), stack.callback(port.kill)
        patiently(sites["P"], "SELECT 1") or not_staged("P does not start")
        port.send_signal(signal.SIGUSR2)  # As `tidemark resume` does, which its operator should not have run.
        await_segment("P")
        # So the port's segment is the first that ends after these sales.
        with store_down_for(path, "H"), store_down_for(path, "K"):
            sales = sell(2)
            await_segment("P"), await_segment("P")
        await_saved(url, heir)
    if seen := list(wrong(control)):
        not_staged(f"the control: {seen}")
    seen = list(wrong(sales))
    # As if no base had been saved since the removal, so that the port's own log is read.
    for bases in Path(path).glob("*/[HK]/*/base"):
        for base in sorted(bases.iterdir())[1:]:
            base.unlink()
    seen += wrong(sales, "--without", "P")
verdict(bool(seen), f"{len(seen)} of {2 * len(sales)} restores succeed with another value than the heir had: {seen}")

#!/usr/bin/python3
"""A node that is paused while `fault start` still waits for it dies without a word, although `fault start` says "started" and exits 0 (P125; it costs only time).

The node is given its own process group, but not its own session. `fault start` stops waiting once the node is paused, and exits. That orphans a group
with a stopped member, so the kernel sends it SIGHUP. A direction: setsid() in the child, or ignore SIGHUP.
"""
from common import *

with cluster("[sites]\nA = 3\n", "--memory", "128") as (folder, sites):
    node = lambda: json.load(open(f"{folder}/endpoints.json"))["sites"]["A"]["nodes"][2]
    for attempt_number in range(1, 11):
        tidemark(folder, "fault", "kill", "A-3").check_returncode()
        old = node()["pid"]
        start = subprocess.Popen([BIN, "fault", "start", "A-3", "--dir", folder], stdout=subprocess.PIPE, text=True)
        while node()["pid"] in (old, None) and start.poll() is None:
            pass
        os.kill(node()["pid"], 19)
        said = start.communicate()[0].strip()
        time.sleep(0.5), tidemark(folder, "fault", "resume", "A-3")
        if not start.returncode and not is_alive(node()):
            verdict(True, f"at try {attempt_number}, `fault start` said {said!r} and exited 0, and the paused node is dead")
    verdict(False, "the node outlived each pause")

"""What the scripts about a standby's takeover share."""

import contextlib
import time

import psycopg2
from defaults import attempt, connect, failed, tidemark


def fault(folder, *words):
    done = tidemark(folder, "fault", *words)
    if done.returncode:
        failed(f"fault {words}: {done.stderr[-200:]}")


def patiently(site, text, limit=20):
    """The answer or the SQLSTATE, once it is no passing refusal, or else the last of those."""
    deadline, answer = time.monotonic() + limit, None
    while time.monotonic() < deadline:
        with contextlib.suppress(psycopg2.OperationalError), contextlib.closing(connect(site, connect_timeout=3)) as connection:
            answer = attempt(connection, text)
            if answer not in (None, "55T01", "55T02", "55T03", "40003", "57014", "57P03"):
                break
        time.sleep(0.2)
    return answer


def take_over(folder, lost, heir):
    """Retires the lost port, and accepts its rows if that is asked for. Returns whether any were called incomplete."""
    words = ["retire", lost, "--heir", heir, "--yes"]
    for _ in range(8):
        done = tidemark(folder, *words, "--lost")
        if not done.returncode:
            break
        time.sleep(1.5)
    else:
        failed(f"retire: {done.stderr[-300:]}")
    is_incomplete = "--accept" in done.stdout
    if is_incomplete and (done := tidemark(folder, *words, "--accept")).returncode:
        failed(f"retire --accept: {done.stderr[-300:]}")
    return is_incomplete

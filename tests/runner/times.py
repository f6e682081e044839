"""What each test took when it was last measured, which gives its place in the queue and its weight."""

from pathlib import Path

from .job import Kind, lines_of

KEPT = Path(__file__).with_name("times.txt")
BY_HAND = Path(__file__).with_name("weights.txt")
# Tests work in bursts, so each is given this many times the cores that it uses on average.
HEADROOM = 2
# Even one that only waits syncs files, which all do on one disk.
WEIGHT_MIN = 2 / 3
# Quicker ones are not worth a line.
KEPT_SECONDS_MIN = 2


def read(path):
    return {name: (float(seconds), float(cpu_seconds)) for seconds, cpu_seconds, name in lines_of(path)}


def table(times):
    longest_first = sorted(times.items(), key=lambda it: (-round(it[1][0], 1), it[0]))
    return ["# seconds, CPU seconds, name"] + [f"{seconds:7.1f} {cpu:7.1f}  {name}" for name, (seconds, cpu) in longest_first]


def write(path, times):
    path.write_text("\n".join(table(times)) + "\n")


def keep(measured, names):
    """Takes over what was measured, and forgets the tests that are gone."""
    times = read(KEPT) | measured
    write(KEPT, {name: it for name, it in times.items() if name in names and it[0] >= KEPT_SECONDS_MIN})


def weigh(jobs):
    times, by_hand = read(KEPT), lines_of(BY_HAND)
    for job in jobs:
        if job.name in times:
            job.seconds, cpu_seconds = times[job.name]
            job.weight = max(WEIGHT_MIN, HEADROOM * cpu_seconds / job.seconds)
        for weight in (weight for prefix, weight in by_hand if job.name.startswith(prefix)):
            if weight == "alone":
                job.kind = Kind.ALONE
            else:
                job.weight = max(job.weight, float(weight))

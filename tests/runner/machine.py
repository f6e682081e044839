"""How much of the machine this process may use."""

import contextlib
import os
from pathlib import Path

# What the tests on one core may take.
BYTES_PER_CORE = 2 << 30


def usable_cores():
    """Those of its affinity, but no more than its memory and its control groups' limits can serve."""
    cores = sorted(os.sched_getaffinity(0))
    limits = [os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") // BYTES_PER_CORE]
    for group in control_groups():
        with contextlib.suppress(OSError, ValueError):
            limits.append(int((group / "memory.max").read_text()) // BYTES_PER_CORE)
        with contextlib.suppress(OSError, ValueError):
            quota, period = map(int, (group / "cpu.max").read_text().split())
            limits.append(quota // period)
    return cores[: max(1, min(limits))]


def control_groups():
    lines = Path("/proc/self/cgroup").read_text().splitlines()
    own = Path(next((line.removeprefix("0::/") for line in lines if line.startswith("0::/")), ""))
    return [Path("/sys/fs/cgroup", group) for group in (own, *own.parents)]

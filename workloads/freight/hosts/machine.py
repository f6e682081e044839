"""What Linux says about how this machine spends its time."""

import os
import re
import subprocess
from collections import Counter, defaultdict
from pathlib import Path

STATES = ["user", "user", "kernel", "idle", "iowait", "kernel", "kernel", "stolen"]
TICK_MS = 10
# A sample in the kernel goes to the first of these that has a function anywhere in its stack.
KERNEL_WORK = {
    "sending": re.compile(r"tcp_|udp_|net_rx_action|sock_|inet_|tun_|virtnet|__sys_(send|recv)"),
    "disk": re.compile(r"ext4|blk_|vfs_fsync|submit_bio|iomap|jbd2|io_uring|io_wq|virtblk|filemap|writeback|loop_|xfs_"),
    "idle": re.compile(r"default_idle|safe_halt|poll_idle|intel_idle"),
    "waking": re.compile(r"futex|epoll|ep_poll|schedule|try_to_wake|eventfd|timerfd|hrtimer|do_idle"),
}


def read(path: Path | str) -> str:
    try:
        return Path(path).read_text(errors="replace")
    except OSError:
        return ""


def start_time(pid: int) -> str | None:
    """With the pid, it names a process for good. None once that has ended."""
    fields = read(f"/proc/{pid}/stat").rpartition(")")[2].split()
    return fields[19] if fields and fields[0] != "Z" else None


def processor() -> str:
    return next(iter(re.findall(r"model name\s*: (.*)", read("/proc/cpuinfo"))), "")


def counters(nodes: set[int]) -> dict[str, int]:
    """Totals so far, with times in ms. `run` is time on a core, and `queue` is time that a thread was ready and had none."""
    totals: Counter[str] = Counter()
    for state, ticks in zip(STATES, read("/proc/stat").split()[1:], strict=False):
        totals[f"cpu {state}"] += int(ticks) * TICK_MS
    for pid in (int(entry) for entry in os.listdir("/proc") if entry.isdigit()):
        if pid in nodes:
            for task in Path(f"/proc/{pid}/task").glob("*"):
                if times := read(task / "schedstat").split():
                    name = re.sub(r"[-:\d]+$", "", read(task / "comm").strip())
                    totals.update({f"run {name}": int(times[0]) // 10**6, f"queue {name}": int(times[1]) // 10**6})
                    totals[f"core {pid}"] += int(times[0]) // 10**6 * (name == "core")
            totals["now node_mib"] = max(totals["now node_mib"], int((read(f"/proc/{pid}/statm") or "0 0").split()[1]) >> 8)
        elif stat := read(f"/proc/{pid}/stat"):
            program, _, rest = stat.partition("(")[2].rpartition(")")
            totals[f"program {program.split('/')[0]}"] += sum(map(int, rest.split()[11:13])) * TICK_MS
    for fields in map(str.split, read("/proc/diskstats").splitlines()):
        if Path(f"/sys/block/{fields[2]}/device").exists():
            places = {
                "read_sectors": 5,
                "writes": 7,
                "written_sectors": 9,
                "write_ms": 10,
                "busy_ms": 12,
                "flushes": 18,
                "flush_ms": 19,
            }
            totals.update({f"disk {name}": int(fields[place]) for name, place in places.items()})
    for device, _, numbers in (line.strip().partition(":") for line in read("/proc/net/dev").splitlines()[2:]):
        totals.update({f"net {device} bytes": int(numbers.split()[8]), f"net {device} packets": int(numbers.split()[9])})
    return dict(+totals)


def start_profile(file: Path) -> int:
    """Samples every core 19 times a second, which costs next to nothing."""
    command = ["perf", "record", "-qag", "-N", "-e", "cpu-clock", "-F", "19", "-k", "realtime", "-o", str(file)]
    return subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL).pid


def read_profile(file: Path) -> dict[int, Counter[str]]:
    """For each second, the samples by kind of work and by the name of the thread."""
    command = ["perf", "script", "-i", str(file), "--no-inline", "--no-demangle", "-F", "comm,time,ip,sym"]
    seconds: dict[int, Counter[str]] = defaultdict(Counter)
    for sample in subprocess.run(command, capture_output=True, text=True, errors="replace").stdout.split("\n\n"):
        if head := re.match(r"\s*(.*?)[-:/\d]*\s+(\d+)\.\d+:", sample):
            kernel = " ".join(re.findall(r"^\s*ffff[0-9a-f]{12} (\S+)", sample, re.M))
            work = next(
                (work for work, pattern in KERNEL_WORK.items() if pattern.search(kernel)), "kernel" if kernel else "computing"
            )
            seconds[int(head[2])][f"{work} {head[1].split('/')[0]}"] += 1
    return seconds

"""What the kernel has counted for this machine, and for a process's threads, since they started."""

import os
from collections import Counter
from pathlib import Path

TICKS = os.sysconf("SC_CLK_TCK")


def processors() -> dict[str, float]:
    """The seconds of all cores together, by what they were doing."""
    first_line = Path("/proc/stat").read_text().partition("\n")[0]
    user, nice, system, idle, iowait, irq, softirq, stolen = (int(it) / TICKS for it in first_line.split()[1:9])
    return {
        "cpu_seconds": user + nice + system + irq + softirq,
        "user_seconds": user + nice,
        "kernel_seconds": system + irq + softirq,
        "disk_wait_seconds": iowait,
        "idle_seconds": idle,
        "stolen_seconds": stolen,
    }


def segments() -> dict[str, float]:
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:"))
    return {way: int(values[names.index(way)]) for way in ("InSegs", "OutSegs", "RetransSegs")}


def disk(folder: Path) -> dict[str, float]:
    """For how long the disk of that folder has had a request. A folder in memory has none."""
    device = folder.stat().st_dev
    stat = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    return {"disk_busy_seconds": int(stat.read_text().split()[9]) / 1000 if stat.exists() else 0}


def threads(pid: int) -> dict[str, float]:
    """For how long the process's threads have run, by their names without numbers, and have waited for a core."""
    seconds: Counter[str] = Counter()
    for task in Path(f"/proc/{pid}/task").iterdir():
        running, queued, _ = map(int, (task / "schedstat").read_text().split())
        seconds["thread " + (task / "comm").read_text().rstrip("-:0123456789\n")] += running
        seconds["queued_seconds"] += queued
    return {name: round(nanoseconds / 1e9, 3) for name, nanoseconds in seconds.items()}

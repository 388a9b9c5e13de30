#!/usr/bin/env python3
"""Says how much CPU each sort of thread takes for an operation of `mail`, in several demos side by side.

    scripts/thread_costs.py [--server BINARY] WRITES:READS...

Each pair of rates gets a demo on seven cores: one for each region's node and gateway, one for the WAN, and one for the load.
The data is in memory. The last line has the microseconds for an operation in the first demo.
"""

import argparse
import collections
import json
import os
import re
import shutil
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from running import QUORATE

CORES_EACH, WARM_UP, SECONDS = 7, 8, 24
Ticks = collections.Counter[str]


def pinned(core: int, *words: object) -> list[str]:
    return ["taskset", "-c", str(core), *map(str, words)]


def ticks(processes: dict[int, str]) -> Ticks:
    """The CPU time so far by the sort of thread. What threads that have ended took counts as `other`."""

    def of(stat: Path) -> int:
        return sum(map(int, stat.read_text().rsplit(")", 1)[1].split()[11:13]))

    sums = Ticks()
    for pid, rest in processes.items():
        sums[rest] += of(Path(f"/proc/{pid}/stat"))
        for task in Path(f"/proc/{pid}/task").iterdir() if rest == "other" else []:
            try:
                name, used = (task / "comm").read_text().strip().removeprefix("quorate-"), of(task / "stat")
            except OSError:
                continue
            sums[name] += used
            sums[rest] -= used
    return sums


def measure(server: str, cores: list[int], rates: str) -> tuple[str, float]:
    folder = Path(tempfile.mkdtemp(dir="/dev/shm"))
    words = pinned(cores[5], server, "demo", "--dir", folder, "--gateways", "--partitions", 1, "--port", 0)
    demo = subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    try:
        if not any(line.startswith("Quorate is ready") for line in demo.stdout or []):
            raise SystemExit("the demo has failed")
        listed, processes = json.loads((folder / "cluster.json").read_text()), {}
        for core, node, gateway in zip(cores, listed["nodes"], listed["gateways"], strict=False):
            for pid, rest in (node["pid"], "other"), (gateway["pid"], "gateway"):
                subprocess.run(["taskset", "-apc", str(core), str(pid)], check=True, capture_output=True)
                processes[pid] = rest
        mail = pinned(cores[6], QUORATE, "bench", "mail", "--dir", folder, "--users", 60000, "--gather-us", 1000)
        mail += ["--seed", str(time.time_ns() % 2**32)]
        subprocess.run([*mail, "--stage=preload", "--preload-window=2048"], check=True, capture_output=True)
        writes, reads = rates.split(":")
        mail += ["--stage=first-run", "--writes", writes, "--reads", reads, "--audit-every=20"]
        mail += [f"--warm-up={WARM_UP}", f"--seconds={SECONDS + 1}"]
        with subprocess.Popen(mail, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as load:
            time.sleep(WARM_UP + 1)
            before = ticks(processes)
            time.sleep(SECONDS)
            used = ticks(processes) - before
            report = load.communicate()[0]
    finally:
        demo.terminate()
        demo.wait()
        for config in folder.glob("*/node.toml"):
            for counters in re.findall(r'^counter_dir = "(.*quorate.*)"', config.read_text(), re.MULTILINE):
                shutil.rmtree(counters, ignore_errors=True)
        shutil.rmtree(folder)
    # The columns are count, failed, done/s, mean, p50 and p99.
    written, read = (re.findall(rf"^{it}  +(.*)", report, re.MULTILINE)[0].split() for it in ("write transaction", "current read"))
    scale = 1e6 / os.sysconf("SC_CLK_TCK") / SECONDS / (float(written[2]) + float(read[2]))
    parts = ", ".join(f"{name} {scale * count:.1f}" for name, count in used.most_common(9))
    wrong = re.findall(r"(\d+) wrong answers", report)[0]
    done = f"{written[2]} writes done, {written[1]} failed, p50 {written[4]}, p99 {written[5]}, {wrong} wrong"
    return f"{rates}: {done}; {scale * used.total():.1f} us: {parts}", scale * used.total()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--server", default=QUORATE, help="runs the demos, while $QUORATE makes the load")
    parser.add_argument("rates", nargs="+")
    args, cores = parser.parse_args(), sorted(os.sched_getaffinity(0))
    if len(cores) < CORES_EACH * len(args.rates):
        raise SystemExit(f"each pair of rates needs {CORES_EACH} cores")
    with ThreadPoolExecutor(len(args.rates)) as pool:
        runs = [pool.submit(measure, args.server, cores[n * CORES_EACH :], it) for n, it in enumerate(args.rates)]
    for run in runs:
        print(run.result()[0])
    print(f"{runs[0].result()[1]:.1f} us an operation")


if __name__ == "__main__":
    main()

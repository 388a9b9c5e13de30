#!/usr/bin/env python3
"""Runs `quorate bench mail` on nodes that each have a quota of CPU, and lowers some quotas for a while.

    scripts/starve_nodes.py --cores 0.5 --starve us-west-1=0.2 --seconds 10,30,20 -- --writes 1000 --users 30000

It prints the latencies and failures before, during and after, and with `--trace`, where each region's calls have gone in each second.
It needs root, and version 1 of cgroups.
"""

import argparse
import json
import os
import re
import subprocess
import tempfile
import time
import urllib.request
from collections import Counter
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from running import QUORATE, running

PERIOD_MICROS = 10_000
WARM_UP_SECONDS = 4


def set_quota(cgroup: Path, cores: float) -> None:
    (cgroup / "cpu.cfs_period_us").write_text(str(PERIOD_MICROS))
    (cgroup / "cpu.cfs_quota_us").write_text(str(round(cores * PERIOD_MICROS)))


def calls_by_region(gateway: dict[str, Any]) -> Counter[str]:
    with urllib.request.urlopen(f"http://{gateway['endpoint']}/metrics") as metrics:
        sent = re.findall(r'gateway_sent_total\{node="(.*)-\d+"\} (\d+)', metrics.read().decode())
    return sum((Counter({region: int(count)}) for region, count in sent), Counter())


def show(report: dict[str, Any]) -> None:
    for phase in report["phases"]:
        write, read = (phase["latencies"][kind]["total"] for kind in ("write", "read"))
        times = [f"{it['p50_ms'] or 0:.0f} / {it['p99_ms'] or float('inf'):.0f}" for it in (write, read)]
        failed, cores = write["failed"] + read["failed"], phase["figures"].get("server_cores", 0)
        print(f"{phase['name']}: {failed} failed, writes {times[0]} ms, reads {times[1]} ms, {cores:.2f} cores")
    print(report["wrong_answers"], "wrong answers")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--cores", type=float, required=True, help="each node's usual quota")
    parser.add_argument("--starve", nargs="*", default=[], metavar="NODE=CORES")
    parser.add_argument("--seconds", default="10,30,20", metavar="BEFORE,DURING,AFTER")
    parser.add_argument("--demo", default="--partitions 1", help="flags for `quorate demo`")
    parser.add_argument("--trace", action="store_true")
    parser.add_argument("flags", nargs="*", help="for `quorate bench mail`")
    arguments = parser.parse_args()
    before, during, after = map(int, arguments.seconds.split(","))
    starved = {node: float(cores) for node, cores in (word.split("=") for word in arguments.starve)}

    with tempfile.TemporaryDirectory() as home, ExitStack() as made:
        with running("demo", "--dir", f"{home}/demo", "--port", "0", "--gateways", *arguments.demo.split()):
            cluster = json.loads(Path(home, "demo/cluster.json").read_text())
            mail = [QUORATE, "bench", "mail", "--dir", f"{home}/demo", "--seed", str(os.getpid()), *arguments.flags]
            subprocess.run([*mail, "--stage", "preload"], capture_output=True, check=True)
            cgroups = {}
            for node in cluster["nodes"]:
                cgroup = cgroups[node["name"]] = Path(f"/sys/fs/cgroup/cpu/quorate-{node['pid']}")
                cgroup.mkdir()
                made.callback(cgroup.rmdir)
                # Only the quota should limit a node, and not the generator beside it.
                (cgroup / "cpu.shares").write_text("10000")
                (cgroup / "cgroup.procs").write_text(str(node["pid"]))

            start = int(time.time()) + 3
            phases = f"before:{before},onset:5,starved:{during - 5},return:{after - 5},after:5"
            mail += ["--stage", "first-run", "--json", "--start-at", str(start), "--warm-up", str(WARM_UP_SECONDS)]
            with open(f"{home}/report", "w") as out:
                load = subprocess.Popen([*mail, "--phases", phases], stdout=out, stderr=subprocess.DEVNULL)
            counts = list(map(calls_by_region, cluster["gateways"]))
            for second in range(1 - WARM_UP_SECONDS - before, during + after):
                time.sleep(max(0, start + WARM_UP_SECONDS + before + second - time.time()))
                for node, cgroup in cgroups.items():
                    set_quota(cgroup, (starved if 0 <= second < during else {}).get(node, arguments.cores))
                if arguments.trace:
                    last, counts = counts, list(map(calls_by_region, cluster["gateways"]))
                    regions = [gateway["region"] for gateway in cluster["gateways"]]
                    rows = (new - old for new, old in zip(counts, last, strict=True))
                    print(f"{second:3}", *("".join(f"{row[it]:5}" for it in regions) for row in rows), sep=" |")
            load.wait()
        show(json.loads(Path(home, "report").read_text()))


if __name__ == "__main__":
    main()

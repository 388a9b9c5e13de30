#!/usr/bin/env python3
"""Finds the most current reads a second that a new demo serves on some cores, with a p99 under 100 ms.

The load rises by a tenth every two seconds. It prints the last steps with their p99 and their µs at nodes and gateways, and the
highest rate last. A wrong answer ends the script.
"""

import argparse
import json
import os
import subprocess
import tempfile

from running import QUORATE, running

WARM_UP = [0.1, 0.3, 0.6]
P99_MS = 100


def cores(text: str) -> range:
    first, last = map(int, text.split("-"))
    return range(first, last + 1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--server", default=QUORATE, help="the binary of the nodes and the gateways")
    parser.add_argument("--cores", type=cores, default="0-3", help="their cores")
    parser.add_argument("--generator-cores", type=cores, default="4-13")
    parser.add_argument("--port", default="28000")
    parser.add_argument("--users", default="20000")
    parser.add_argument("--first", type=int, default=100_000, help="the first rate")
    parser.add_argument("--steps", type=int, default=20)
    parser.add_argument("--direct", action="store_true", help="call the nodes, and no gateways")
    options = parser.parse_args()

    loads = WARM_UP + [1.1**step for step in range(options.steps)]
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        os.sched_setaffinity(0, options.cores)
        demo = ["demo", "--dir", folder, "--port", options.port, "--partitions", "1", "--set", "cache_mib=1024"]
        with running(*demo, *([] if options.direct else ["--gateways"]), binary=options.server):
            os.sched_setaffinity(0, options.generator_cores)
            phases = ",".join(f"{options.first * load:.0f}:2:{load}" for load in loads)
            load = ["--writes", "0", "--reads", str(options.first), "--warm-up", "0", "--phases", phases]
            mail = [QUORATE, "bench", "mail", "--dir", folder, "--users", options.users, "--threads", "10", *load, "--json"]
            report = json.loads(subprocess.run(mail, capture_output=True, check=False).stdout)
    if report["wrong_answers"]:
        raise SystemExit(f"wrong answers: {report['wrong_examples']}")

    steps = [(phase, phase["latencies"]["read"]["total"]) for phase in report["phases"]]
    # A direct read waits for a majority, and so gets that much longer.
    limit = P99_MS * (2 if options.direct else 1)
    last = max(place for place, (_, reads) in enumerate(steps) if place == 0 or (not reads["failed"] and reads["p99_ms"] < limit))
    for phase, reads in steps[max(last - 2, 0) : last + 2]:
        node, gateway = (phase["figures"].get(f"{who}_cpu_per_operation_us", 0) for who in ("server", "gateway"))
        print(f"{phase['name']}: p99 {reads.get('p99_ms')} ms, {node:.1f} + {gateway:.1f} µs")
    print(steps[last][0]["name"], "reads a second")


if __name__ == "__main__":
    main()

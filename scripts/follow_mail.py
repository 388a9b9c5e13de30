#!/usr/bin/env python3
"""Runs `quorate bench mail` on a new demo, alternately without and with a consumer of the feed.

It prints the nodes' processor time for an operation in each run, how late the feed's lines were, and last the ratio of the medians of those times.
It fails unless the consumer's copy ends equal to an export. Flags after -- go to `bench mail`.
"""

import argparse
import json
import statistics
import subprocess
import tempfile
import threading
import time
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path

from running import QUORATE, running

INDEXES = Path(__file__).resolve().parent.parent / "crates/bench/index.yaml"


class Copy:
    """The entities of a feed, by their groups and keys."""

    def __init__(self) -> None:
        self.groups: dict[str, dict[str, int]] = defaultdict(dict)
        self.lags: list[float] = []

    def apply(self, lines: Iterable[str]) -> None:
        for line in lines:
            if not line.endswith("\n"):
                return
            change = json.loads(line)
            group = self.groups[change["group"]]
            if "reset" in change:
                group.clear()
                continue
            self.lags.append(time.time() - int(change["version"]) / 1e6)
            if "deleted" in change:
                group.pop(str(change["deleted"]), None)
            else:
                group[str(change["entity"]["key"])] = hash(str(change["entity"]))

    def equals(self, export: str) -> bool:
        exported = {str(it["key"]): hash(str(it)) for it in map(json.loads, export.splitlines())}
        return exported == {key: value for group in self.groups.values() for key, value in group.items()}


def quorate(*words: str) -> str:
    return subprocess.run([QUORATE, *words], check=True, stdout=subprocess.PIPE, text=True).stdout


def measure(data: str, flags: argparse.Namespace) -> None:
    selection = [f"--dir={data}", "--project=bench", f"--kind={flags.kind}"]
    feed = ["feed", *selection, f"--position={data}/position"]
    copy, costs = Copy(), defaultdict[bool, list[float]](list)
    mail = ["bench", "mail", f"--dir={data}", f"--seconds={flags.seconds}", "--seed=1", *flags.bench]

    def bench() -> float:
        report = json.loads(quorate(*mail, "--stage=later-run", "--json"))
        return float(report["phases"][-1]["figures"]["server_cpu_per_operation_us"])

    quorate(*mail, "--stage=preload")
    for _ in range(flags.rounds):
        costs[False].append(bench())
        copy.apply(quorate(*feed, "--once").splitlines(keepends=True))
        copy.lags.clear()
        with subprocess.Popen([QUORATE, *feed], stdout=subprocess.PIPE, text=True) as consumer:
            reader = threading.Thread(target=copy.apply, args=[consumer.stdout])
            reader.start()
            try:
                costs[True].append(bench())
            finally:
                consumer.terminate()
                reader.join()
        cuts = statistics.quantiles(copy.lags, n=100)
        print(f"{costs[False][-1]:.0f} us an operation without the feed, and {costs[True][-1]:.0f} with it", flush=True)
        print(f"{len(copy.lags)} lines, late by {cuts[49]:.2f} s at p50, {cuts[98]:.2f} at p99, {max(copy.lags):.2f} at most")
    copy.apply(quorate(*feed, "--once").splitlines(keepends=True))
    if not copy.equals(quorate("export", *selection)):
        raise SystemExit("the copy differs from the export")
    print(f"CPU with the feed: {statistics.median(costs[True]) / statistics.median(costs[False]):.3f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--port", type=int, default=8081, help="the first of the demo's ten ports")
    parser.add_argument("--shards", type=int, default=256, help="the demo's shards")
    parser.add_argument("--kind", default="Message", help="the kind that is followed")
    parser.add_argument("--rounds", type=int, default=3, help="how many runs there are of each sort")
    parser.add_argument("--seconds", type=int, default=30, help="how long each is")
    parser.add_argument("bench", nargs="*", help="flags of `quorate bench mail`")
    flags = parser.parse_args()
    demo = ["--gateways", f"--port={flags.port}", f"--shards={flags.shards}", f"--indexes={INDEXES}"]
    with tempfile.TemporaryDirectory() as data, running("demo", f"--dir={data}", *demo):
        measure(data, flags)


main()

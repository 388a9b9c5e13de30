"""Where a run's time went: how the machines differ, what they were doing, and what calls waited for."""

import json
import math
import subprocess
from collections import Counter, defaultdict
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from plan import Plan
from readings import Readings, number

Json = dict[str, Any]
STATES = {"user": "in programs", "kernel": "in the kernel", "disk_wait": "idle with a disk at work", "idle": "idle",
          "stolen": "stolen"}
LAST_ONES = 3


def spread(values: Iterable[float]) -> str:
    """The value that half have reached, that which 90% have, and the last."""
    ordered = sorted(values)
    marks = [ordered[math.ceil(share * len(ordered)) - 1] for share in (0.5, 0.9, 1)] if ordered else []
    return " / ".join(number(None if math.isinf(mark) else mark) for mark in marks) or "none"


def shares(parts: dict[str, float], whole: float, unit: str = "%") -> str:
    largest = sorted(parts.items(), key=lambda part: -part[1])
    return ", ".join(f"{name} {number(round(value / whole, 1))}{unit}" for name, value in largest if value >= whole / 10)


def states(readings: Readings, source: str, span: range, names: Iterable[str] | None = None) -> str:
    """What the cores of these machines were doing."""
    rates = {text: readings.rates_by_name(source, f"{state}_seconds", span) for state, text in STATES.items()}
    cores = {text: sum(of.get(name, 0) for name in names or of) for text, of in rates.items()}
    return shares(cores, sum(cores.values()) / 100) if any(cores.values()) else "not metered"


def waits(readings: Readings, span: range, calls: str, names: Iterable[str] | None = None) -> str:
    """What the mean call of these generators' gateways was waiting for."""
    rate, spent = 0.0, defaultdict[str, float](float)
    for _, gateways in readings.values("top", "gateways", span):
        for gateway in (one[calls] for name, one in gateways.items() if not names or name in names):
            rate += gateway["rate"]
            for wait, ms in gateway["time"]["spent"]:
                spent[wait] += ms * gateway["rate"]
    return shares(spent, rate, " ms") if rate else "not metered"


def each_generator(plan: Plan, parts: list[Path]) -> dict[str, Json]:
    """The phases of each generator's own report."""

    def report(part: Path) -> tuple[str, Json]:
        merged = subprocess.run([plan.quorate, "bench", "merge", part, "--json"], capture_output=True, check=False)
        return part.stem.rpartition(".")[2], {phase["name"]: phase for phase in json.loads(merged.stdout)["phases"]}

    with ThreadPoolExecutor(8) as pool:
        return dict(pool.map(report, parts))


def lines(plan: Plan, readings: Readings, span: range, phases: dict[str, Json]) -> list[tuple[str, str]]:
    """The lines of one phase. `phases` has it as each generator saw it."""

    def figures(measure: str, figure: str) -> dict[str, float]:
        found = {name: phase["latencies"].get(measure) for name, phase in phases.items()}
        return {name: math.inf if one["total"][figure] is None else one["total"][figure]
                for name, one in found.items() if one}

    failed = Counter(figures("write", "failed")) + Counter(figures("read", "failed"))
    p99 = figures("write", "p99_ms")
    in_order = sorted(p99, key=lambda name: (failed[name], p99[name]))
    first = in_order[:math.ceil(0.9 * len(in_order))]
    threads = {name.removeprefix("thread "): sum(readings.rates("node", name, span))
               for name in readings.counters("node") if name.startswith("thread ")}
    result = [
        ("half / 90% / the last of", "the generators, or of the servers:"),
        ("  write p50, ms", spread(figures("write", "p50_ms").values())),
        ("  write p99", spread(p99.values())),
        ("  home read p50", spread(figures("read_home", "p50_ms").values())),
        ("  home read p99", spread(figures("read_home", "p99_ms").values())),
        ("  failed operations", spread(failed[name] for name in phases)),
        ("  a server's busy cores", spread(readings.rates("server", "cpu_seconds", span))),
        ("  its stolen cores", spread(readings.rates("server", "stolen_seconds", span))),
        ("  its disk's busy share", spread(readings.rates("server", "disk_busy_seconds", span))),
        ("  threads without a core", spread(readings.rates("node", "queued_seconds", span))),
        ("servers' cores", states(readings, "server", span)),
        ("nodes' threads", shares(threads, sum(threads.values()) / 100) if any(threads.values()) else "not metered"),
        ("generators' cores", states(readings, "generator", span)),
        ("first 90%: a commit", waits(readings, span, "commits", first)),
        ("first 90%: a read", waits(readings, span, "reads", first)),
    ]
    hosts = {member.name: f"meter-{plan.seed}-{member.host}" for member in plan.all("generator")}
    for name in reversed(in_order[-LAST_ONES:]):
        cores, read = states(readings, "generator", span, [hosts[name]]), waits(readings, span, "reads", [name])
        result.append((f"last: {name}", f"{number(failed[name])} failed; cores {cores}; a read {read}"))
    return result


def print_stages(readings: Readings) -> None:
    """Prints when the machines had finished each command."""
    for stage, machines in readings.series["stage"].items():
        began = min(one["began"] for one in machines.values())
        last = max(machines.values(), key=lambda one: one["ended"])
        print(f"{stage}: half / 90% / the last of {len(machines)} had finished after "
              f"{spread(one['ended'] - began for one in machines.values())} s. That was {last['member']}.")

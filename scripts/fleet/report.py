"""Joins what the generators saw with what the meters read, phase by phase."""

import json
import subprocess
from collections import defaultdict

import breakdown
from plan import Failure
from readings import Readings, number

MIB = 1 << 20


def latency(phase, measure):
    if not (found := phase["latencies"].get(measure)):
        return "none"
    regions = ", ".join(f"{region} {number(one['p99_ms'])}" for region, one in found["regions"].items())
    return f"{number(found['total']['p50_ms'])} / {number(found['total']['p99_ms'])} ({regions})"


def print_phase(plan, phase, start, readings, generators):
    node_count = len(plan.all("server"))
    span = range(start + phase["first_second"], start + phase["first_second"] + phase["seconds"])
    totals = {measure: phase["latencies"].get(measure, {}).get("total", {}) for measure in ("write", "read")}
    writes, reads = (totals[measure].get("goodput", 0) for measure in ("write", "read"))
    failed = sum(total.get("failed", 0) for total in totals.values())

    def cpu(source):
        cores = sum(readings.rates(source, "cpu_seconds", span))
        return f"{number(cores)} cores, {number(1e6 * cores / max(1, writes + reads))} us for an operation"

    def disk(counter, operations):
        return number(sum(readings.rates("node", counter, span)) / max(1, operations))

    def segments(way):
        return number(sum(readings.rates("server", way, span)) / max(1, writes + reads))

    metered = len(readings.rates("node", "cpu_seconds", span))
    stolen = max(readings.rates("server", "stolen_seconds", span), default=0)
    print(f"  {phase['name']}, from second {phase['first_second']} for {phase['seconds']} s")
    for label, text in [
        ("done a second", f"{number(writes)} writes, {number(reads)} reads; {failed} operations failed in all"),
        ("write p50 / p99, ms", latency(phase, "write")),
        ("read", latency(phase, "read")),
        ("read at home", latency(phase, "read_home")),
        ("worst read p99 of 5 s", number(phase["figures"].get("worst_read_p99_of_5_s_in_one_region_ms", 0))),
        ("generators' lateness", latency(phase, "lateness").partition(" (")[0]),
        ("nodes", cpu("node") + ("" if metered == node_count else f"; ONLY {metered} OF {node_count} WERE METERED")),
        ("their whole machines", f"{cpu('server')}; at most {number(stolen)} cores stolen from one"),
        ("their TCP segments", f"{segments('InSegs')} received and {segments('OutSegs')} sent for an operation, "
                               "with those of any tunnel"),
        ("gateways", cpu("gateway")),
        ("generators' machines", cpu("generator")),
        ("all nodes' disks", f"{disk('read_bytes', writes + reads)} bytes read for an operation, "
                             f"{disk('written_bytes', writes) if writes else 'none'} written for a write"),
        ("the largest node", f"{number(readings.most('node', 'resident_bytes', span) / MIB)} MiB resident, "
                             f"{number(readings.most('state', 'disk_bytes', span) / MIB)} MiB on disk, "
                             f"{number(readings.most('state', 'stale_groups', span))} stale groups"),
        *breakdown.lines(plan, readings, span, {name: own[phase["name"]] for name, own in generators.items()}),
    ]:
        print(f"    {label:25}{text}")


def print_run(plan, stem, parts, readings, folder):
    """Returns whether all parts are there, and show that every promise was kept."""
    merge = [plan.quorate, "bench", "merge", *parts, "--json", "--html", folder / f"{stem}.html"]
    merged = subprocess.run(merge, capture_output=True, text=True)
    if not merged.stdout:
        raise Failure(f"cannot merge the parts of {stem}: {merged.stderr.strip()}")
    (folder / f"{stem}.json").write_text(merged.stdout)
    report, start = json.loads(merged.stdout), int(stem.rpartition(".")[2])
    print(f"{stem}, served by {plan.server}")
    generators = breakdown.each_generator(plan, parts)
    for phase in report["phases"]:
        if not phase["interlude"]:
            print_phase(plan, phase, start, readings, generators)
    whole = range(start, start + sum(phase["seconds"] for phase in report["phases"]))
    if stale := [second for second, count in readings.values("state", "stale_groups", whole) if count >= 100]:
        print(f"  Some node had 100 or more stale groups in second {min(stale) - start}, and last in {max(stale) - start}.")
    for code, calls in report["failed_calls"].items():
        print(f"  {calls['count']} calls failed with {code}, such as: {calls['example']}")
    for example in report["wrong_examples"]:
        print(f"  WRONG: {example}")
    if report["audit_failure"]:
        print(f"  THE READ-BACK IS INCOMPLETE: {report['audit_failure']}")
    if missing := len(plan.all("generator")) - len(parts):
        print(f"  THE PARTS OF {missing} GENERATORS ARE MISSING, so the CPU for an operation is overstated.")
    own_cpu = number(report["figures"].get("client_cpu_per_operation_us", 0))
    print(f"  {report['wrong_answers']} wrong answers; {report['audited']:,} entities read back; "
          f"the generators themselves took {own_cpu} us for an operation.\n")
    return merged.returncode == 0 and not missing


def print_runs(plan, folder, names):
    runs = defaultdict(list)
    for part in folder.rglob(f"*.{plan.seed}.*.part"):
        if not names or part.name.rsplit(".", 4)[0] in names:
            runs[part.name.rsplit(".", 2)[0]].append(part)
    if not runs:
        raise Failure(f"{folder} has no parts of such a run of this plan")
    readings = Readings(plan, folder)
    breakdown.print_stages(readings)
    in_order = sorted(runs, key=lambda stem: stem.rpartition(".")[2])
    if not all([print_run(plan, stem, runs[stem], readings, folder) for stem in in_order]):
        raise Failure("a run had wrong answers or is incomplete")

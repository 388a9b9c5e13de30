"""Prints the figures of the runs that `compare-commits` left in a folder, with the ratio of their medians."""

import json
import math
import statistics
import sys
from pathlib import Path

MEASURES = ["write", "read", "read_home"]
STATISTICS = ["failed", "p50_ms", "p99_ms", "p999_ms", "max_ms"]


def figures(report):
    """Yields the name and the value of each figure. A latency that falls among the failures is infinite."""
    measured = [phase for phase in report["phases"] if not phase["interlude"]]
    for phase in measured:
        prefix = f"{phase['name']}: " if len(measured) > 1 else ""
        for measure in MEASURES:
            total = phase["latencies"].get(measure, {}).get("total")
            for statistic in STATISTICS if total else []:
                yield f"{prefix}{measure} {statistic}", total[statistic]
        for name, value in phase["figures"].items():
            yield prefix + name, value
    yield from report["figures"].items()
    yield "wrong_answers", report["wrong_answers"]


def load(folder, side):
    """Returns the reports of one side. A run that ended without a report has left an empty file."""
    paths = sorted(folder.glob(f"{side}-*.json"), key=lambda path: int(path.stem.split("-")[1]))
    return [json.loads(path.read_text()) for path in paths if path.stat().st_size > 0]


def show(value):
    if math.isinf(value):
        return "failed"
    return f"{value:.0f}" if abs(value) >= 100 else f"{value:.3g}"


def main(folder):
    table = {}
    for column, side in enumerate(["old", "new"]):
        reports = load(folder, side)
        print(f"{side}: seeds", *(report["seed"] for report in reports))
        for subject, statement in sorted({item for report in reports for item in report["conditions"].items()}):
            print(f"{side}: {subject}: {statement}")
        for report in reports:
            for name, value in dict(figures(report)).items():
                table.setdefault(name, ([], []))[column].append(math.inf if value is None else value)

    rows = [("", "old", "new", "new / old")]
    for name, (old, new) in table.items():
        comparable = old and new and 0 < statistics.median(old) < math.inf
        ratio = show(statistics.median(new) / statistics.median(old)) if comparable else ""
        rows.append((name, " ".join(map(show, old)), " ".join(map(show, new)), ratio))
    widths = [max(map(len, column)) for column in zip(*rows)]
    for row in rows:
        print("   ".join(cell.ljust(width) for cell, width in zip(row, widths)).rstrip())


if __name__ == "__main__":
    main(Path(sys.argv[1]))

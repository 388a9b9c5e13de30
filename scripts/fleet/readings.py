"""The meters' lines, by source, name and second."""

import json
from collections import defaultdict
from itertools import pairwise
from pathlib import Path
from typing import Any

from plan import Plan


class Readings:
    """All meters' lines of one plan."""

    def __init__(self, plan: Plan, folder: Path) -> None:
        self.series: dict[str, dict[str, dict[Any, dict[str, Any]]]] = defaultdict(lambda: defaultdict(dict))
        for path in folder.rglob(f"meter-{plan.seed}-*.jsonl"):
            for line in path.read_text(errors="replace").splitlines():
                try:
                    reading = json.loads(line)
                except ValueError:
                    continue  # A loss of power has torn this line.
                # A stage has a line for each member, and only its first time counts.
                place = reading["member" if reading["source"] == "stage" else "second"]
                self.series[reading["source"]][reading["name"]].setdefault(place, reading)

    def counters(self, source: str) -> set[str]:
        return {name for series in self.series[source].values() for reading in series.values() for name in reading}

    def rates_by_name(self, source: str, counter: str, span: range) -> dict[str, float]:
        """For each machine or node, how fast a counter rose while the process was running."""
        rates = {}
        for name, series in self.series[source].items():
            seen = [series[second] for second in range(span.start, span.stop + 1) if counter in series.get(second, {})]
            steps = [(then, now) for then, now in pairwise(seen)
                     if then.get("pid") == now.get("pid") and now[counter] >= then[counter]]
            if seconds := sum(now["second"] - then["second"] for then, now in steps):
                rates[name] = sum(now[counter] - then[counter] for then, now in steps) / seconds
        return rates

    def rates(self, source: str, counter: str, span: range) -> list[float]:
        return list(self.rates_by_name(source, counter, span).values())

    def values(self, source: str, gauge: str, span: range) -> list[tuple[int, Any]]:
        """Every reading of a gauge, with its second."""
        return [(second, reading[gauge]) for series in self.series[source].values()
                for second, reading in series.items() if second in span and reading[gauge] is not None]

    def most(self, source: str, gauge: str, span: range) -> float:
        return max((float(value) for _, value in self.values(source, gauge, span)), default=0)


def number(value: float | None) -> str:
    """In a report, a latency that falls among the failures is null."""
    return "failed" if value is None else f"{value:,.0f}" if value >= 100 or value == int(value) else f"{value:.3g}"

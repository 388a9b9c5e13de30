#!/usr/bin/env python3
"""Times queries without an ancestor, and checks their results.

scripts/time_global_queries.py load ENTITIES PER_GROUP | quorate import --project timing
scripts/time_global_queries.py run HOST:PORT ENTITIES SECONDS
"""

import http.client
import json
import random
import statistics
import sys
import time
from typing import Any

PLANS = 10


def rank(number: int) -> int:
    """A different number for each entity, in no relation to its key."""
    return number * 2_654_435_761 % 2**32


def load(entities: int, per_group: int) -> None:
    for number in range(entities):
        path = [{"kind": "Team", "name": f"t{number // per_group}"}, {"kind": "User", "name": f"u{number}"}]
        values = {"plan": number % PLANS, "joined": rank(number)}
        print(json.dumps({"key": {"path": path}, "properties": {k: {"integerValue": v} for k, v in values.items()}}))


def compare(name: str, op: str, value: int) -> dict[str, Any]:
    return {"propertyFilter": {"property": {"name": name}, "op": op, "value": {"integerValue": value}}}


def run(endpoint: str, entities: int, seconds: float) -> None:
    ranks = [sorted((rank(n) for n in range(plan, entities, PLANS)), reverse=True) for plan in range(PLANS)]
    connection, times, failures = http.client.HTTPConnection(endpoint), [], 0
    end = float("inf")
    while time.monotonic() < end:
        plan = random.randrange(PLANS)
        expected = ranks[plan][(first := random.randrange(len(ranks[plan]))) : first + 20]
        filters = [compare("plan", "EQUAL", plan), compare("joined", "LESS_THAN_OR_EQUAL", expected[0])]
        query = {
            "kind": [{"name": "User"}],
            "filter": {"compositeFilter": {"op": "AND", "filters": filters}},
            "order": [{"property": {"name": "joined"}, "direction": "DESCENDING"}],
            "limit": 20,
        }
        began = time.monotonic()
        headers = {"content-type": "application/json"}
        connection.request("POST", "/v1/projects/timing:runQuery", json.dumps({"query": query}), headers)
        reply = json.load(connection.getresponse())
        times.append(1000 * (time.monotonic() - began))
        end = min(end, time.monotonic() + seconds)
        if "error" in reply:
            failures += 1
            print(reply["error"], file=sys.stderr)
            continue
        found = [int(it["entity"]["properties"]["joined"]["integerValue"]) for it in reply["batch"]["entityResults"]]
        assert found == expected, (found, expected)
    building, *later = times
    cuts = statistics.quantiles(later, n=100, method="inclusive")
    print(f"first {building:.0f} ms; {len(later)} more: p50 {cuts[49]:.1f}, p90 {cuts[89]:.1f}, p99 {cuts[98]:.1f} ms")
    print(f"{failures} failed")


match sys.argv[1:]:
    case ["load", entities, per_group]:
        load(int(entities), int(per_group))
    case ["run", endpoint, entities, seconds]:
        run(endpoint, int(entities), float(seconds))
    case _:
        sys.exit(__doc__)

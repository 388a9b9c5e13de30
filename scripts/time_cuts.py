#!/usr/bin/env python3
"""Times commits and reads of one and of several groups on a new, idle demo, and prints the medians in ms.

The client is in us-east, and the groups have their homes there. A wrong answer or an error ends the script.
"""

import argparse
import http.client
import json
import statistics
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import UTC, datetime
from typing import Any

from running import running

REGIONS = 5
SEVERAL = ["a", "b", "c", "d"]
OLD_SECONDS = 25
"""Nodes have closed a time of this age by themselves."""

Json = dict[str, Any]


def key(kind: str, name: str) -> Json:
    return {"path": [{"kind": kind, "name": name}]}


def numbers(results: list[Json]) -> list[int]:
    return [int(it["entity"]["properties"]["n"]["integerValue"]) for it in results]


def now() -> str:
    return datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


class Client:
    def __init__(self, port: int) -> None:
        self.connection = http.client.HTTPConnection("127.0.0.1", port)
        self.times: dict[str, list[float]] = defaultdict(list)

    @contextmanager
    def timing(self, case: str) -> Iterator[None]:
        began = time.monotonic()
        yield
        self.times[case].append(1000 * (time.monotonic() - began))

    def call(self, method: str, **request: Any) -> Json:
        headers = {"content-type": "application/json"}
        self.connection.request("POST", f"/v1/projects/timing:{method}", json.dumps(request), headers)
        reply: Json = json.load(self.connection.getresponse())
        if "error" in reply:
            raise SystemExit(f"{method} has failed: {reply['error']}")
        return reply

    def begin(self, **options: Any) -> str:
        return str(self.call("beginTransaction", transactionOptions=options)["transaction"])

    def write(self, kind: str, names: list[str], number: int, **within: str) -> None:
        upserts = [{"upsert": {"key": key(kind, it), "properties": {"n": {"integerValue": number}}}} for it in names]
        self.call("commit", mode="TRANSACTIONAL" if within else "NON_TRANSACTIONAL", mutations=upserts, **within)

    def write_several(self, number: int) -> None:
        self.write("Item", SEVERAL, number)

    def look_up(self, names: list[str], expected: int, **options: str) -> None:
        reply = self.call("lookup", keys=[key("Item", it) for it in names], readOptions=options)
        assert numbers(reply["found"]) == [expected] * len(names), reply

    def query(self, expected: int, **options: str) -> None:
        reply = self.call("runQuery", query={"kind": [{"name": "Item"}]}, readOptions=options)
        assert numbers(reply["batch"]["entityResults"]) == [expected] * len(SEVERAL), reply


def time_commits(client: Client, stored: int) -> None:
    """Each case writes groups of its own, so that it does not wait for the case before."""
    with client.timing("write one"):
        client.write("Alone", ["a"], stored)
    with client.timing("write two"):
        client.write("Pair", ["a", "b"], stored, transaction=client.begin())
    with client.timing("read one, write another"):
        transaction = client.begin()
        client.look_up(["a"], stored, transaction=transaction)
        client.write("AfterLookup", ["a"], stored, transaction=transaction)
    with client.timing("query, write"):
        transaction = client.begin()
        client.query(stored, transaction=transaction)
        client.write("AfterQuery", ["a"], stored, transaction=transaction)


def time_reads(client: Client, stored: int) -> int:
    """Each read comes right after a write of its groups. Returns the number that they hold in the end."""
    client.write_several(stored := stored + 1)
    with client.timing("lookup of one"):
        client.look_up(["a"], stored)
    client.write_several(stored := stored + 1)
    with client.timing("lookup of four"):
        client.look_up(SEVERAL, stored)
    client.write_several(stored := stored + 1)
    with client.timing("snapshot of four"):
        keys = [key("Item", it) for it in SEVERAL]
        reply = client.call("lookup", keys=keys, readOptions={"readConsistency": "EVENTUAL"})
    assert [it <= stored for it in numbers(reply["found"])] == [True] * len(SEVERAL), reply
    client.write_several(stored := stored + 1)
    with client.timing("query"):
        client.query(stored)
    client.write_several(stored := stored + 1)
    with client.timing("recent read_time"):
        client.look_up(SEVERAL, stored, readTime=now())
    return stored


def measure(client: Client, rounds: int) -> None:
    client.write_several(stored := 0)
    old_times = []
    for _ in range(rounds):
        client.query(stored)
        old_times.append(now())
    old_from = time.monotonic() + OLD_SECONDS
    for _ in range(rounds):
        time_commits(client, stored)
        stored = time_reads(client, stored)
    time.sleep(max(0, old_from - time.monotonic()))
    for old_time in old_times:
        with client.timing("old read_time"):
            client.look_up(SEVERAL, 0, readTime=old_time)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--direct", action="store_true", help="call the node, and not the gateway")
    parser.add_argument("--port", type=int, default=8081, help="the first of the demo's ten ports")
    parser.add_argument("--rounds", type=int, default=11, help="how often each case is timed")
    flags = parser.parse_args()
    client = Client(flags.port + (0 if flags.direct else REGIONS))
    with tempfile.TemporaryDirectory() as data, running("demo", "--gateways", f"--dir={data}", f"--port={flags.port}"):
        measure(client, flags.rounds)
    for case, times in client.times.items():
        print(f"{case}: {statistics.median(times):.1f}")


main()

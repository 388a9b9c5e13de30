#!/usr/bin/env python3
"""Times large commits, long queries and HTTP/1.1 in a fresh demo, and checks what they return.

scripts/time_large_calls.py QUORATE direct|gateway [DEMO'S FLAGS]

It prints the median of each case, in milliseconds. It needs `google-cloud-datastore`, but only for its messages:
requests are encoded before the clock starts, and of a query's batch only the cursor is looked at until it has stopped.
"""

import http.client
import itertools
import json
import os
import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import grpc
from google.cloud.datastore_v1 import types
from running import running

Call = Callable[[str, bytes], bytes]
GROUPS = itertools.count(1)


def over_grpc(endpoint: str) -> Call:
    channel = grpc.insecure_channel(endpoint)
    return lambda method, body: channel.unary_unary(f"/google.datastore.v1.Datastore/{method}")(body, timeout=60)


def over_http(endpoint: str) -> Call:
    connection = http.client.HTTPConnection(endpoint)

    def call(method: str, body: bytes) -> bytes:
        path = f"/v1/projects/timing:{method[0].lower()}{method[1:]}"
        connection.request("POST", path, body, {"content-type": "application/x-protobuf"})
        response = connection.getresponse()
        reply = response.read()
        assert response.status == 200, reply
        return reply

    return call


def encode(kind: str, **fields: Any) -> bytes:
    return bytes(getattr(types, kind).pb()(project_id="timing", **fields).SerializeToString())


def key(*ids: int) -> dict[str, Any]:
    return {"path": [{"kind": kind, "id": number} for kind, number in zip(["Box", "Item"], ids, strict=False)]}


def commit(group: int, blobs: list[bytes], first: int = 1) -> bytes:
    values = ({"blob_value": blob, "exclude_from_indexes": True} for blob in blobs)
    mutations = [{"upsert": {"key": key(group, n), "properties": {"b": it}}} for n, it in enumerate(values, first)]
    return encode("CommitRequest", mode="NON_TRANSACTIONAL", mutations=mutations)


def noise(count: int, size: int) -> list[bytes]:
    return [os.urandom(size) for _ in range(count)]


def time_calls(call: Call, method: str, bodies: list[bytes]) -> float:
    """The median time of these calls, which are made in turn."""
    times = []
    for body in bodies:
        began = time.monotonic()
        call(method, body)
        times.append(time.monotonic() - began)
    return statistics.median(times)


def time_commits(call: Call, commits: int, entities: int, size: int) -> float:
    return time_calls(call, "Commit", [commit(next(GROUPS), noise(entities, size)) for _ in range(commits)])


def time_together(call: Call, bodies: list[bytes]) -> float:
    began = time.monotonic()
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda body: call("Commit", body), bodies))
    return time.monotonic() - began


def time_query(call: Call, group: int, blobs: list[bytes]) -> float:
    ancestor = {"property": {"name": "__key__"}, "op": "HAS_ANCESTOR", "value": {"key_value": key(group)}}
    query: dict[str, Any] = {"kind": [{"name": "Item"}], "filter": {"property_filter": ancestor}}
    batches: list[Any] = []
    took = 0.0
    while not batches or batches[-1].more_results == batches[-1].NOT_FINISHED:
        body, began = encode("RunQueryRequest", query=query), time.monotonic()
        reply = call("RunQuery", body)
        took += time.monotonic() - began
        batches.append(types.RunQueryResponse.pb().FromString(reply).batch)
        query["start_cursor"] = batches[-1].end_cursor
    assert [it.entity.properties["b"].blob_value for batch in batches for it in batch.entity_results] == blobs
    return took


def measure(endpoint: str) -> dict[str, float]:
    call, small, large = over_grpc(endpoint), noise(20_000, 100), noise(16, 1_000_000)
    of_small, of_large = next(GROUPS), next(GROUPS)
    time_commits(call, 3, 1, 100)
    times = {
        "20000 rows": time_together(call, [commit(of_small, small[n : n + 500], n + 1) for n in range(0, 20_000, 500)])
    }
    times["16x1MB"] = time_together(call, [commit(of_large, [blob], n) for n, blob in enumerate(large, 1)])
    for way, connect in [("grpc", over_grpc), ("http", over_http)]:
        call = connect(endpoint)
        times[f"{way} 500x1kB"] = time_commits(call, 3, 500, 1000)
        times[f"{way} 4MB"] = time_commits(call, 3, 4, 1_000_000)
        for name, group, blobs in [("rows", of_small, small), ("MB", of_large, large)]:
            times[f"{way} query {name}"] = statistics.median(time_query(call, group, blobs) for _ in range(5))
        times[f"{way} lookup"] = time_calls(call, "Lookup", [encode("LookupRequest", keys=[key(of_small, 1)])] * 1000)
    return times


def main(quorate: str, way: str, flags: list[str]) -> None:
    with tempfile.TemporaryDirectory() as folder:
        gateways = ["--gateways"] if way == "gateway" else []
        with running("demo", "--dir", folder, *flags, *gateways, binary=quorate):
            called = json.loads(Path(folder, "cluster.json").read_text())["gateways" if gateways else "nodes"]
            times = measure(called[0]["endpoint"])
    print("; ".join(f"{case}: {1000 * seconds:.4g}" for case, seconds in times.items()))


match sys.argv[1:]:
    case [quorate, "direct" | "gateway" as way, *flags]:
        main(quorate, way, flags)
    case _:
        sys.exit(__doc__)

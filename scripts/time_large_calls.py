#!/usr/bin/env python3
"""Times large commits, long queries, HTTP/1.1 and JSON in a fresh demo, and checks what they return.

scripts/time_large_calls.py QUORATE direct|gateway [DEMO'S FLAGS]

It prints the median of each case, in milliseconds. It needs `google-cloud-datastore`, but only for its messages:
requests are encoded before the clock starts, and replies are decoded after it has stopped.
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
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import grpc
from google.cloud.datastore_v1 import types
from google.protobuf import json_format
from running import running

Call = Callable[[str, bytes], bytes]
GROUPS = itertools.count(1)
# A lookup that calls a node directly waits for a majority, so a thousand of them would take over a minute.
SECONDS_FOR_A_CASE = 2


@dataclass
class Client:
    call: Call
    encode: Callable[[Any], bytes] = lambda message: bytes(message.SerializeToString())
    decode: Callable[[bytes, Any], object] = lambda reply, into: into.ParseFromString(reply)


def over_grpc(endpoint: str) -> Call:
    channel = grpc.insecure_channel(endpoint)
    return lambda method, body: channel.unary_unary(f"/google.datastore.v1.Datastore/{method}")(body, timeout=60)


def over_http(endpoint: str, content_type: str) -> Call:
    connection = http.client.HTTPConnection(endpoint)

    def call(method: str, body: bytes) -> bytes:
        path = f"/v1/projects/timing:{method[0].lower()}{method[1:]}"
        connection.request("POST", path, body, {"content-type": content_type})
        response = connection.getresponse()
        reply = response.read()
        assert response.status == 200, reply
        return reply

    return call


def connect(way: str, endpoint: str) -> Client:
    if way == "json":
        call = over_http(endpoint, "application/json")
        return Client(call, lambda message: json_format.MessageToJson(message, indent=None).encode(), json_format.Parse)
    return Client(over_grpc(endpoint) if way == "grpc" else over_http(endpoint, "application/x-protobuf"))


def request(kind: str, **fields: Any) -> Any:
    return getattr(types, kind).pb()(project_id="timing", **fields)


def key(*ids: int) -> dict[str, Any]:
    return {"path": [{"kind": kind, "id": number} for kind, number in zip(["Box", "Item"], ids, strict=False)]}


def commit(group: int, blobs: list[bytes], first: int = 1) -> Any:
    values = ({"blob_value": blob, "exclude_from_indexes": True} for blob in blobs)
    mutations = [{"upsert": {"key": key(group, n), "properties": {"b": it}}} for n, it in enumerate(values, first)]
    return request("CommitRequest", mode="NON_TRANSACTIONAL", mutations=mutations)


def noise(count: int, size: int) -> list[bytes]:
    return [os.urandom(size) for _ in range(count)]


def time_calls(client: Client, method: str, requests: list[Any]) -> float:
    """The median time of these calls, which are made in turn until the case's time is up. At least three are made."""
    times = []
    for body in map(client.encode, requests):
        began = time.monotonic()
        client.call(method, body)
        times.append(time.monotonic() - began)
        if len(times) >= 3 and sum(times) > SECONDS_FOR_A_CASE:
            break
    return statistics.median(times)


def time_commits(client: Client, commits: int, entities: int, size: int) -> float:
    return time_calls(client, "Commit", [commit(next(GROUPS), noise(entities, size)) for _ in range(commits)])


def time_together(client: Client, commits: list[Any]) -> float:
    bodies = list(map(client.encode, commits))
    began = time.monotonic()
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda body: client.call("Commit", body), bodies))
    return time.monotonic() - began


def time_query(client: Client, group: int, blobs: list[bytes]) -> float:
    ancestor = {"property": {"name": "__key__"}, "op": "HAS_ANCESTOR", "value": {"key_value": key(group)}}
    query: dict[str, Any] = {"kind": [{"name": "Item"}], "filter": {"property_filter": ancestor}}
    batches: list[Any] = []
    took = 0.0
    while not batches or batches[-1].more_results == batches[-1].NOT_FINISHED:
        body, began = client.encode(request("RunQueryRequest", query=query)), time.monotonic()
        reply = client.call("RunQuery", body)
        took += time.monotonic() - began
        response = types.RunQueryResponse.pb()()
        client.decode(reply, response)
        batches.append(response.batch)
        query["start_cursor"] = batches[-1].end_cursor
    assert [it.entity.properties["b"].blob_value for batch in batches for it in batch.entity_results] == blobs
    return took


def measure(endpoint: str) -> dict[str, float]:
    client, small, large = connect("grpc", endpoint), noise(20_000, 100), noise(16, 1_000_000)
    of_small, of_large = next(GROUPS), next(GROUPS)
    time_commits(client, 3, 1, 100)
    times = {
        "20000 rows": time_together(client, [commit(of_small, small[n : n + 500], n + 1) for n in range(0, 20_000, 500)])
    }
    times["16x1MB"] = time_together(client, [commit(of_large, [blob], n) for n, blob in enumerate(large, 1)])
    for way in ["grpc", "http", "json"]:
        client = connect(way, endpoint)
        times[f"{way} 500x1kB"] = time_commits(client, 3, 500, 1000)
        times[f"{way} 4MB"] = time_commits(client, 3, 4, 1_000_000)
        for name, group, blobs in [("rows", of_small, small), ("MB", of_large, large)]:
            times[f"{way} query {name}"] = statistics.median(time_query(client, group, blobs) for _ in range(5))
        times[f"{way} lookup"] = time_calls(client, "Lookup", [request("LookupRequest", keys=[key(of_small, 1)])] * 1000)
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

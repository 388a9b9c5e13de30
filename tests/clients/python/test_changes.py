"""Watching a group and asking what has changed, as docs/watching.md shows them, with Google's unmodified client."""

import json
import os
import re
import runpy
import urllib.error
import urllib.request
import uuid
from pathlib import Path
from types import SimpleNamespace

import grpc
import pytest
from google.api_core import exceptions
from google.cloud import datastore
from google.cloud.datastore.query import PropertyFilter
from google.cloud.datastore_v1 import LookupRequest, LookupResponse
from grpc_tools import protoc

HOST = os.environ["DATASTORE_EMULATOR_HOST"]
PAGE = Path(__file__).parents[3] / "docs/watching.md"


@pytest.fixture
def client(monkeypatch):
    monkeypatch.setenv("DATASTORE_EMULATOR_HOST", HOST)
    return datastore.Client(project="demo")


@pytest.fixture
def user(client):
    return client.key("User", uuid.uuid4().hex)


@pytest.fixture
def changes_since():
    names = {"PropertyFilter": PropertyFilter}
    exec(re.search(r"```python\n(.*?)```", PAGE.read_text(), re.DOTALL)[1], names)  # noqa: S102 (our own manual)
    return names["changes_since"]


def deliver(client, user, numbers):
    messages = [datastore.Entity(client.key("Message", number, parent=user)) for number in numbers]
    client.put_multi(messages)
    return [message.key for message in messages]


def watch(user, version):
    body = {"groups": [{"key": {"path": [{"kind": "User", "name": user.name}]}, "version": version}]}
    headers = {"Content-Type": "application/json"}
    request = urllib.request.Request(f"http://{HOST}/v1/projects/demo:watch", json.dumps(body).encode(), headers)
    return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60)


def test_a_device_is_woken_and_learns_what_was_written_and_deleted(client, user, changes_since):
    first, second = deliver(client, user, [1, 2])
    deleted, changed, version = changes_since(client, user, 0)
    assert (deleted, [message.key for message in changed]) == ([], [first, second])
    with watch(user, version) as lines:
        assert json.loads(next(lines)) == {"changes": []}
        with client.transaction():
            client.delete(first)
            [third] = deliver(client, user, [3])
        news = next(message for message in map(json.loads, lines) if message["changes"])
    deleted, changed, version = changes_since(client, user, version)
    assert (deleted, [message.key for message in changed]) == ([first], [third])
    assert news == {"changes": [{"group": 0, "version": str(version)}]}
    assert changes_since(client, user, version) == ([], [], version)
    newest = client.query(kind="Message", ancestor=user, projection=["__version__"], order=["-__version__"])
    assert [(it.key, it["__version__"]) for it in newest.fetch(limit=1)] == [(third, version)]


def test_a_device_learns_of_many_deletions_and_begins_again_after_an_erasure(client, user, changes_since):
    keys = deliver(client, user, range(1, 2201))
    version = changes_since(client, user, 0)[2]
    client.delete_multi(keys[:2000])
    assert changes_since(client, user, version)[0] == keys[:2000]
    client.delete_multi(keys[2000:-1])
    assert changes_since(client, user, version)[0] == keys[:-1]

    order = client.key("__entity_group__", 1, parent=user)
    with pytest.raises(exceptions.InvalidArgument, match="while it has entities"):
        client.delete(order)
    client.delete_multi([keys[-1], user, order])
    keys = deliver(client, user, [1])
    with pytest.raises(exceptions.OutOfRange, match="has been erased"):
        changes_since(client, user, version)
    deleted, changed, version = changes_since(client, user, 0)
    assert (deleted, [message.key for message in changed]) == ([], keys)
    assert changes_since(client, user, version) == ([], [], version)


@pytest.mark.parametrize(("version", "status"), [(5, "OUT_OF_RANGE"), ("-1", "INVALID_ARGUMENT")])
def test_a_bad_position_is_refused(user, version, status):
    with pytest.raises(urllib.error.HTTPError) as refusal:
        watch(user, version)
    assert json.load(refusal.value)["error"]["status"] == status


def test_versions_need_an_ancestor(client):
    for query in (client.query(kind="Message", order=["__version__"]), client.query(kind="__deleted__")):
        with pytest.raises(exceptions.InvalidArgument, match="needs an ancestor"):
            list(query.fetch())


def test_googles_grpc_reads_a_watch_and_cancels_it(client, user):
    def field(number, content):
        return bytes([number << 3 | 2, len(content)]) + content

    key = user.to_protobuf()
    request = field(1, field(1, type(key).serialize(key))) + field(8, b"demo")
    with grpc.insecure_channel(HOST) as channel:
        call = channel.unary_stream("/quorate.v1.Quorate/Watch")
        cancelled, kept = call(request, timeout=60), call(request, timeout=60)
        assert next(cancelled) == next(kept) == field(1, b"\x10\x01")
        cancelled.cancel()
        deliver(client, user, [1])
        assert next(filter(None, kept)) == next(call(request, timeout=60))


@pytest.fixture(scope="module")
def generated(tmp_path_factory):
    folder = tmp_path_factory.mktemp("generated")
    assert protoc.main(["protoc", f"-I{PAGE.parent}", f"--python_out={folder}", "quorate_python.proto"]) == 0
    return SimpleNamespace(**runpy.run_path(folder / "quorate_python_pb2.py"))


def test_generated_code_works_beside_googles_client(user, generated):
    """Bug 3074."""
    words = lambda name: re.sub(r"(//|import ).*", "", PAGE.with_name(name).read_text()).split()
    assert words("quorate_python.proto") == [re.sub(r"^google\..*", "bytes", it) for it in words("quorate.proto")]
    key = user.to_protobuf()
    request = generated.WatchRequest(project_id="demo", groups=[{"key": type(key).serialize(key)}])
    with grpc.insecure_channel(HOST) as channel:
        first = next(channel.unary_stream("/quorate.v1.Quorate/Watch")(request.SerializeToString(), timeout=60))
    assert generated.WatchResponse.FromString(first).changes[0].version == 1


@pytest.mark.parametrize("compression", [grpc.Compression.Gzip, grpc.Compression.Deflate])
def test_compressed_requests(client, generated, compression):
    """Bug 3110. gRPC compresses only what then becomes shorter."""
    key = client.key("User", "a" * 1000).to_protobuf()
    lookup = LookupRequest.serialize(LookupRequest(project_id="demo", keys=[key]))
    watch = generated.WatchRequest(project_id="demo", groups=[{"key": type(key).serialize(key)}])
    with grpc.insecure_channel(HOST, compression=compression) as channel:
        reply = channel.unary_unary("/google.datastore.v1.Datastore/Lookup")(lookup, timeout=60)
        assert LookupResponse.deserialize(reply).missing[0].entity.key.path == key.path
        assert next(channel.unary_stream("/quorate.v1.Quorate/Watch")(watch.SerializeToString(), timeout=60))

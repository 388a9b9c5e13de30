"""Google's unmodified Python client against a running demo."""

import json
import os
import time
import uuid
from pathlib import Path

import grpc
import pytest
from google.api_core import exceptions, retry
from google.cloud import datastore, datastore_admin_v1
from google.cloud.datastore.query import PropertyFilter
from google.cloud.datastore_admin_v1.services.datastore_admin.transports import DatastoreAdminGrpcTransport

# The suites share a node, which takes only 3 MB/s of large requests if its machine is busy. This client repeats no commit by itself.
WHEN_THERE_IS_ROOM = retry.Retry(lambda error: "(limit: upload/quota). This call did nothing." in str(error))


def connect(endpoint):
    os.environ["DATASTORE_EMULATOR_HOST"] = endpoint
    return datastore.Client(project="demo")


@pytest.fixture(scope="module")
def regions():
    nodes = json.loads(Path(os.environ["QUORATE_DEMO"], "cluster.json").read_text())["nodes"]
    return list({node["region"]: connect(node["endpoint"]) for node in nodes}.values())


@pytest.fixture
def client(regions):
    return regions[0]


@pytest.fixture
def user(client):
    return client.key("User", uuid.uuid4().hex)


def entity(key, **properties):
    made = datastore.Entity(key, exclude_from_indexes=["body"])
    made.update(properties)
    return made


def test_a_write_is_read_at_once_in_every_other_region(regions, user):
    assert len(regions) == 5
    for number, writer in enumerate(regions):
        writer.put(entity(user, unread=number))
        assert [reader.get(user)["unread"] for reader in regions if reader is not writer] == [number] * 4


def test_a_transaction_writes_all_or_nothing(client, user):
    with client.transaction():
        assert client.get(user) is None
        message = entity(client.key("Message", parent=user), subject="Hello")
        client.put_multi([entity(user, unread=1), message])
    with pytest.raises(KeyError), client.transaction():
        client.delete_multi([user, message.key])
        raise KeyError
    assert client.get(user)["unread"] == 1
    assert client.get(message.key)["subject"] == "Hello"


def test_a_transaction_sends_messages_to_another_group(client, user):
    guest = client.key("User", uuid.uuid4().hex)
    old, new = (client.key("Event", number, parent=guest) for number in (1, 2))
    client.put(entity(old))
    with client.transaction():
        client.put(entity(client.key("__outbox__", parent=user), delete=old))
        client.put(entity(client.key("__outbox__", parent=user), upsert=entity(new, body="x" * 2000)))
    give_up = time.monotonic() + 60
    while client.get(new) is None and time.monotonic() < give_up:
        time.sleep(0.05)
    assert (client.get(old), client.get(new)["body"]) == (None, "x" * 2000)


def test_deliveries_from_two_regions_take_the_next_numbers(regions, client, user):
    for name, sender in zip("cab", (client, regions[1], client), strict=True):
        message = entity(client.key("Message", name, parent=user), uid=datastore.Entity())
        message["uid"]["__next__"] = "last_uid"
        sender.put(message)
    listed = client.query(kind="Message", ancestor=user, order=["uid"]).fetch()
    assert [(it.key.name, it["uid"]) for it in listed] == [("c", 1), ("a", 2), ("b", 3)]
    assert client.get(user)["last_uid"] == 3


def test_a_conflict_aborts_and_the_retry_commits(regions, client, user):
    def increment(meanwhile):
        with client.transaction(begin_later=True):
            unread = client.get(user)["unread"]
            meanwhile()
            client.put(entity(user, unread=unread + 1))

    client.put(entity(user, unread=0))
    with pytest.raises(exceptions.Aborted):
        increment(lambda: regions[1].put(entity(user, unread=10)))
    increment(lambda: None)
    assert client.get(user)["unread"] == 11


def test_a_query_is_paged_by_cursors(client, user):
    messages = [entity(client.key("Message", n, parent=user), folder=n % 2, time=n) for n in range(1, 21)]
    client.put_multi(messages)
    query = client.query(kind="Message", ancestor=user, order=["-time"])
    query.add_filter(filter=PropertyFilter("folder", "=", 1))
    pages, cursor = [], None
    for _ in range(3):
        results = query.fetch(limit=4, start_cursor=cursor)
        pages.append([message["time"] for message in results])
        cursor = results.next_page_token
    assert pages == [[19, 17, 15, 13], [11, 9, 7, 5], [3, 1]]


def test_no_two_nodes_allocate_the_same_id(regions):
    ids = [key.id for client in regions * 2 for key in client.allocate_ids(client.key("User"), 100)]
    assert len(set(ids)) == 1000 and max(ids) < 2**53


def large_bodies(client, parent):
    bodies = [entity(client.key("Body", uuid.uuid4().hex, parent=parent), body=b"x" * 10**6) for _ in range(6)]
    client.put_multi(bodies, retry=WHEN_THERE_IS_ROOM)
    return [body.key for body in bodies]


def test_more_than_the_client_takes_in_one_reply_comes_in_several(client):
    assert len(client.get_multi(large_bodies(client, None))) == 6


def test_so_much_of_one_group_needs_a_transaction(client, user):
    keys = large_bodies(client, user)
    with pytest.raises(exceptions.InvalidArgument, match="begin the transaction first"):
        client.get_multi(keys)
    with client.transaction(read_only=True):
        assert len(client.get_multi(keys)) == 6


def test_the_admin_api_manages_the_indexes_of_one_project():
    channel = grpc.insecure_channel(os.environ["DATASTORE_EMULATOR_HOST"])
    admin = datastore_admin_v1.DatastoreAdminClient(transport=DatastoreAdminGrpcTransport(channel=channel))
    project = {"project_id": f"indexed-{uuid.uuid4().hex}"}
    columns = [{"name": "folder", "direction": "ASCENDING"}, {"name": "time", "direction": "DESCENDING"}]
    wanted = [{"kind": "Message", "ancestor": mode, "properties": columns} for mode in ("ALL_ANCESTORS", "NONE")]
    made = [admin.create_index({**project, "index": index}).result() for index in wanted]
    for index, asked in zip(made, wanted, strict=True):
        assert index == datastore_admin_v1.Index({**project, **asked, "index_id": index.index_id, "state": "READY"})
        assert admin.get_index({**project, "index_id": index.index_id}) == index
    assert list(admin.list_indexes({**project, "page_size": 1})) == sorted(made, key=lambda index: index.index_id)
    assert not list(admin.list_indexes({"project_id": "another"}))
    with pytest.raises(exceptions.AlreadyExists):
        admin.create_index({**project, "index": wanted[0]})
    with pytest.raises(exceptions.InvalidArgument, match="direction"):
        admin.create_index({**project, "index": {**wanted[0], "properties": [{"name": "time"}]}})
    for index in made:
        assert admin.delete_index({**project, "index_id": index.index_id}).result() == index
        with pytest.raises(exceptions.NotFound):
            admin.get_index({**project, "index_id": index.index_id})


def test_a_transaction_queries_a_kind_and_writes_two_groups(client, user):
    address = client.key(f"Address{user.name}", "ada")
    with client.transaction():
        assert list(client.query(kind=address.kind).fetch()) == []
        client.put_multi([entity(user), entity(address)])
    assert len(client.get_multi([user, address])) == 2

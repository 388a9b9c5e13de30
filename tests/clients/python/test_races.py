"""Racing counters, in every way in which Google's Python client and ndb begin a transaction.

A counter must equal its acknowledged commits, or else that way must be refused with advice.
"""

import os
import uuid
from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest
from google.api_core import exceptions
from google.cloud import datastore, ndb
from google.cloud.datastore_v1.services.datastore.transports import DatastoreGrpcTransport

HOST = os.environ["DATASTORE_EMULATOR_HOST"]
RACERS, TRIES = 4, 3


@pytest.fixture(autouse=True)
def first_region(monkeypatch):
    monkeypatch.setenv("DATASTORE_EMULATOR_HOST", HOST)


def race(increment):
    """Returns how many increments were acknowledged."""

    def run(_):
        try:
            increment()
            return 1
        except exceptions.Aborted:
            return 0

    with ThreadPoolExecutor(RACERS) as racers:
        return sum(racers.map(run, range(RACERS * TRIES)))


def entity(key, **properties):
    made = datastore.Entity(key, exclude_from_indexes=["body"])
    made.update(properties)
    return made


def by_get(client, counter):
    return client.get(counter)["n"]


def by_large_get(client, counter):
    keys = [client.key("Body", number, parent=counter.parent) for number in (1, 2, 3)] + [counter]
    return next(found["n"] for found in client.get_multi(keys) if found.key == counter)


def by_query(client, counter):
    return list(client.query(kind="Counter", ancestor=counter.parent).fetch())[0]["n"]


def by_sum(client, counter):
    total = client.aggregation_query(client.query(kind="Counter", ancestor=counter.parent)).sum("n")
    return int(list(total.fetch())[0][0].value)


@pytest.mark.parametrize("begin_later", [False, True])
@pytest.mark.parametrize("read", [by_get, by_large_get, by_query, by_sum])
def test_no_update_is_lost(read, begin_later):
    client = datastore.Client(project="demo")
    counter = client.key("User", uuid.uuid4().hex, "Counter", 1)
    client.put(entity(counter, n=0))
    for number in (1, 2, 3) if read is by_large_get else ():
        client.put(entity(client.key("Body", number, parent=counter.parent), body=b"x" * 800_000))

    def increment():
        with client.transaction(begin_later=begin_later):
            client.put(entity(counter, n=read(client, counter) + 1))

    if begin_later and read in (by_query, by_sum):
        with pytest.raises(exceptions.InvalidArgument, match="Begin the transaction first"):
            race(increment)
    else:
        assert 0 < race(increment) == client.get(counter)["n"]


class Counter(ndb.Model):
    n = ndb.IntegerProperty()


def increment_with_ndb(key):
    counter = key.get()
    counter.n += 1
    counter.put()


def new_counter(client):
    with client.context():
        return Counter(id=uuid.uuid4().hex, n=0).put()


def count(client, key):
    with client.context():
        return key.get().n


def test_ndb_loses_no_update():
    client = ndb.Client(project="demo")
    key = new_counter(client)

    def increment():
        with client.context():
            ndb.transaction(lambda: increment_with_ndb(key), retries=0)

    assert 0 < race(increment) == count(client, key)


def test_ndb_runs_a_transaction_again_whose_read_is_aborted():
    """Bug 4052."""
    client, rival, runs = ndb.Client(project="demo"), datastore.Client(project="demo"), []
    first, second = new_counter(client), new_counter(client)

    def increment_both():
        runs.append(first.get().n)
        if len(runs) == 1:
            changed = datastore.Entity(rival.key(*first.flat()))
            changed["n"] = 10
            rival.put(changed)
        increment_with_ndb(second)
        increment_with_ndb(first)

    with client.context():
        ndb.transaction(increment_both)
    assert (runs, count(client, first), count(client, second)) == ([0, 10], 11, 1)


class LoseAnswer(grpc.UnaryUnaryClientInterceptor):
    """Lets the first commit through, and then fails as a broken connection does."""

    is_armed = True

    def intercept_unary_unary(self, continuation, details, request):
        answer = continuation(details, request)
        if not (details.method.endswith("/Commit") and self.is_armed):
            return answer
        answer.result()
        self.is_armed = False
        return grpc.insecure_channel("127.0.0.1:1").unary_unary(details.method).future(b"")


def test_ndb_does_not_run_a_transaction_again_whose_answer_was_lost():
    client, unlucky = ndb.Client(project="demo"), ndb.Client(project="demo")
    unlucky.stub = DatastoreGrpcTransport(channel=grpc.intercept_channel(grpc.insecure_channel(HOST), LoseAnswer()))
    key = new_counter(client)
    with unlucky.context(), pytest.raises(exceptions.RetryError):
        ndb.transaction(lambda: increment_with_ndb(key))
    assert count(client, key) == 1

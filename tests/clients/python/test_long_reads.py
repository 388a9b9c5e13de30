"""What the Python client and ndb hand to their caller when a read takes several replies, while the mailbox is being written."""

import contextlib
import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from google.api_core.exceptions import Conflict
from google.cloud import ndb
from google.cloud.ndb import _datastore_query
from test_client import WHEN_THERE_IS_ROOM, client, entity, regions, user  # noqa: F401

MESSAGES = 5000


@contextlib.contextmanager
def busy(write):
    """Starts twenty writes a second, whether or not the earlier ones have ended. It yields a way to wait for one more."""
    stop, done = threading.Event(), threading.Semaphore(0)

    def pace(pool):
        for number in itertools.count(1):
            if stop.wait(0.05):
                return
            pool.submit(write, number).add_done_callback(lambda future: future.cancelled() or future.exception() or done.release())

    def await_a_write():
        while done.acquire(blocking=False):
            pass
        assert done.acquire(timeout=120)

    pool = ThreadPoolExecutor(8)
    pacer = threading.Thread(target=pace, args=(pool,))
    pacer.start()
    try:
        yield await_a_write
    finally:
        stop.set()
        pacer.join()
        pool.shutdown(cancel_futures=True)


def mailbox(client, user, count):
    keys = [client.key("Message", n, parent=user) for n in range(1, count + 1)]
    client.put_multi([entity(key, edition=0) for key in keys])
    return keys


@pytest.mark.parametrize("how", [{"limit": 10**9}, {"eventual": True}, {"limit": MESSAGES - 1, "offset": 1}, {}])
def test_a_long_query_in_a_busy_mailbox_succeeds_and_shows_one_state(regions, client, user, how):
    keys = mailbox(client, user, MESSAGES)
    client.get(keys[0])
    marked = keys[1::999]
    with busy(lambda number: regions[1].put_multi([entity(key, edition=number) for key in marked])) as await_a_write:
        messages = []
        with contextlib.nullcontext() if how else client.transaction(read_only=True):
            for page in client.query(kind="Message", ancestor=user).fetch(**how).pages:
                messages += page
                await_a_write()
    assert [message.key for message in messages] == keys[how.get("offset", 0) :]
    assert len({message["edition"] for message in messages if message.key in marked}) == 1


@pytest.mark.parametrize("is_large", [False, True])
def test_an_export_ends_while_mail_arrives_and_shows_whole_deliveries(regions, client, user, is_large):
    keys = mailbox(client, user, MESSAGES)
    if is_large:
        client.put_multi([entity(key, body=b"x" * 900_000) for key in keys[1:6]], retry=WHEN_THERE_IS_ROOM)

    def deliver(number):
        children = [entity(client.key(kind, MESSAGES + number, parent=user)) for kind in ("Body", "Message")]
        regions[1].put_multi([entity(user, last=number), *children])

    with busy(deliver) as await_a_write, client.transaction(read_only=True) if is_large else contextlib.nullcontext():
        await_a_write()
        found = []
        for page in client.query(ancestor=user).fetch().pages:
            found += [one.key for one in page]
            await_a_write()
    bodies, messages = ([key.id for key in found if key.kind == kind] for kind in ("Body", "Message"))
    assert bodies and messages == [key.id for key in keys] + bodies


@pytest.mark.parametrize("limit", [None, 10**9])
@pytest.mark.parametrize("ahead", [1500, 1501], ids=["changed", "created"])
def test_a_current_query_fails_rather_than_mix_two_editions(client, user, limit, ahead):
    keys = mailbox(client, user, 1500)
    client.put_multi([entity(key, body=b"x" * 900_000) for key in keys[1:6]], retry=WHEN_THERE_IS_ROOM)
    pages = client.query(kind="Message", ancestor=user).fetch(limit=limit).pages
    next(pages)
    client.put_multi([entity(keys[0], edition=1), entity(client.key("Message", ahead, parent=user), edition=1)])
    with pytest.raises(Conflict, match="read-only transaction"):
        next(pages)


def test_a_large_lookup_in_a_busy_mailbox_shows_one_state(regions, client, user):
    keys = [client.key("Part", n, parent=user) for n in range(1, 6)]
    large = [entity(key, body=b"x" * 950_000) for key in keys[1:4]]
    client.put_multi(large + [entity(key, edition=0) for key in keys[::4]], retry=WHEN_THERE_IS_ROOM)
    with busy(lambda number: regions[1].put_multi([entity(key, edition=number) for key in keys[::4]])):
        for _ in range(20):
            parts = client.get_multi(keys)
            assert len(parts) == 5 and len({part["edition"] for part in parts if "edition" in part}) == 1


def test_a_long_query_stops_at_its_end_cursor(client, user):
    keys = mailbox(client, user, 2000)
    query = client.query(kind="Message", ancestor=user)
    first = query.fetch(limit=1200)
    assert len(list(first)) == 1200
    assert [message.key for message in query.fetch(end_cursor=first.next_page_token)] == keys[:1200]


class Message(ndb.Model):
    edition = ndb.IntegerProperty()


def after_each_batch(monkeypatch, act):
    run = _datastore_query._datastore_run_query

    @ndb.tasklet
    def run_and_act(query):
        response = yield run(query)
        act()
        raise ndb.Return(response)

    monkeypatch.setattr(_datastore_query, "_datastore_run_query", run_and_act)


@pytest.mark.parametrize("limit", [None, 2500])
def test_a_long_query_of_ndb_shows_one_state(monkeypatch, client, user, limit):
    with ndb.Client(project="demo").context():
        parent = ndb.Key(*user.flat_path)
        # Its cache now says that this message does not exist, so it will leave it out of the results.
        assert ndb.Key("Message", 2, parent=parent).get() is None
        keys, editions = mailbox(client, user, 2500), itertools.count(1)

        def rewrite_both_ends():
            edition = next(editions)
            client.put_multi([entity(keys[0], edition=edition), entity(keys[-1], edition=edition)])

        after_each_batch(monkeypatch, rewrite_both_ends)
        messages = Message.query(ancestor=parent).fetch(limit)
    assert len(messages) >= 2499 and {message.edition for message in messages} == {0}


def test_a_query_of_ndb_shows_one_state_although_its_cache_hides_a_whole_batch(monkeypatch, client, user):
    with ndb.Client(project="demo").context():
        parent = ndb.Key(*user.flat_path)
        assert not any(ndb.get_multi([ndb.Key("Message", n, parent=parent) for n in range(1001, 2001)]))
        keys, editions = mailbox(client, user, 2100), itertools.count(1)
        after_each_batch(monkeypatch, lambda: client.put_multi([entity(keys[-1], edition=next(editions))]))
        messages = Message.query(ancestor=parent).fetch(2500)
    assert len(messages) == 1100 and {message.edition for message in messages} == {0}


def test_ndb_counts_one_state_up_to_an_end_cursor(monkeypatch, client, user):
    keys = mailbox(client, user, 12_000)
    with ndb.Client(project="demo").context():
        query = Message.query(ancestor=ndb.Key(*user.flat_path))
        _, end, _ = query.fetch_page(1, offset=10_999, keys_only=True)
        after_each_batch(monkeypatch, lambda: client.delete_multi([keys[0], keys[10_500]]))
        # Without this variable it counts by skipping, as it does with TLS.
        monkeypatch.delenv("DATASTORE_EMULATOR_HOST")
        assert query.count(end_cursor=end) == 11_000

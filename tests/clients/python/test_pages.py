"""The programs of docs/erasure.md and docs/moving-in.md, as the pages show them, on a mailbox whose keys fit into no request."""

import re
import uuid
from pathlib import Path
from types import SimpleNamespace

import pytest
from google.cloud import datastore

DOCS = Path(__file__).parents[3] / "docs"


def program_of(page):
    return re.search(r"```python\n(.*?)```", (DOCS / page).read_text(), re.DOTALL)[1]


@pytest.fixture
def client():
    return datastore.Client(project="demo")


@pytest.fixture
def user(client):
    root = client.key("User", uuid.uuid4().hex)
    for first in range(0, 7500, 500):
        names = [f"{number:01450}" for number in range(first, first + 500)]
        client.put_multi([datastore.Entity(client.key("Message", name, parent=root)) for name in names])
    return root


def keys_under(client, user):
    return [entity.key for entity in client.query(ancestor=user).fetch(limit=10)]


def test_a_large_mailbox_is_erased(client, user):
    exec(program_of("erasure.md").replace('"ada"', repr(user.name)), {"client": client})  # noqa: S102 (our own manual)
    assert keys_under(client, user) == []


def test_a_copy_deletes_all_that_has_gone_since_the_import(client, user):
    names = {}
    exec(program_of("moving-in.md"), names)  # noqa: S102 (our own manual)
    kept = datastore.Entity(client.key("Message", 1, parent=user))
    results = SimpleNamespace(pages=[[kept]])
    old = SimpleNamespace(key=client.key, query=lambda ancestor: SimpleNamespace(fetch=lambda: results))
    names["copy_user"](old, client, user.name)
    assert keys_under(client, user) == [kept.key]

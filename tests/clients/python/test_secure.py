"""Google's unmodified Python client and ndb against a secure demo. With TLS they only dial port 443."""

import os
import subprocess
from pathlib import Path

import pytest
from google.api_core import exceptions
from google.cloud import datastore, ndb
from google.oauth2.credentials import Credentials
from test_long_reads import Message, after_each_batch, entity, mailbox

DEMO = Path(os.environ["QUORATE_DEMO"])
os.environ["GRPC_DEFAULT_SSL_ROOTS_FILE_PATH"] = str(DEMO / "certs/ca.pem")


def token(*arguments):
    return subprocess.check_output([os.environ["QUORATE"], "token", "--dir", DEMO, *arguments], text=True).strip()


def connect(project, secret):
    endpoint = {"api_endpoint": "https://localhost"}
    return datastore.Client(project, credentials=Credentials(secret), client_options=endpoint)


def test_a_token_opens_its_own_project_until_it_is_revoked():
    secret = token("create", "--access", "write", "--project", "mail")
    client, stranger = connect("mail", secret), connect("chat", secret)
    with client.transaction():
        client.put(datastore.Entity(client.key("User", "ada")))
    assert client.get(client.key("User", "ada")) is not None
    with pytest.raises(exceptions.PermissionDenied):
        stranger.get(stranger.key("User", "ada"))
    token("revoke", secret)
    with pytest.raises(exceptions.Unauthenticated):
        client.get(client.key("User", "ada"))


def test_a_query_of_ndb_shows_one_state_although_its_cache_hides_a_whole_batch(monkeypatch):
    secret = token("create", "--access", "write", "--project", "mail")
    client, endpoint = connect("mail", secret), {"api_endpoint": "localhost"}
    with ndb.Client("mail", credentials=Credentials(secret), client_options=endpoint).context():
        parent = ndb.Key("User", "grace")
        assert not any(ndb.get_multi([ndb.Key("Message", n, parent=parent) for n in range(1001, 2001)]))
        keys = mailbox(client, client.key(*parent.flat()), 2100)
        after_each_batch(monkeypatch, lambda: client.put_multi([entity(keys[0], edition=1), entity(keys[-1], edition=1)]))
        messages = Message.query(ancestor=parent).fetch(2500)
    assert len(messages) == 1100 and {message.edition for message in messages} == {0}

"""Google's unmodified Python client against a secure demo. With TLS it only dials port 443."""

import os
import subprocess
from pathlib import Path

import pytest
from google.api_core import exceptions
from google.cloud import datastore
from google.oauth2.credentials import Credentials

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

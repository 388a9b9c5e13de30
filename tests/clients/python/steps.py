"""Makes the calls of test_dropped_answers.py with one of Python's libraries."""

import json
import os
import sys

HOST = os.environ["DATASTORE_EMULATOR_HOST"]
library, box, *commits = sys.argv[1:]


def of_python(number):
    from google.cloud import datastore

    client = datastore.Client(project="demo")
    root, key = client.key("Box", box), client.key("Box", box, "Message")

    def put(number):
        message = datastore.Entity(key)
        message["number"] = number
        client.put(message)

    def in_transaction(act):
        with client.transaction():
            act()

    yield lambda: client.allocate_ids(key, 1)
    yield lambda: list(client.query(kind="Message", ancestor=root).fetch())
    yield lambda: client.get(root)
    yield lambda: put(number)
    yield lambda: in_transaction(lambda: put(100 + number))
    yield lambda: in_transaction(lambda: 1 / 0)


def of_ndb(number):
    from google.cloud import ndb

    class Message(ndb.Expando):
        pass

    with ndb.Client(project="demo").context():
        root = ndb.Key("Box", box)
        yield lambda: Message.allocate_ids(1, parent=root)
        yield lambda: Message.query(ancestor=root).fetch()
        yield root.get
        yield Message(parent=root, number=number).put
        yield lambda: ndb.transaction(lambda: Message(parent=root, number=100 + number).put())
        yield lambda: ndb.transaction(lambda: 1 / 0, retries=0)


def of_requests(number):
    import requests

    session, url = requests.Session(), f"http://{HOST}/v1/projects/demo:"
    yield from [lambda: session.post(url + "lookup", json={})] * 2
    yield lambda: session.post(url + "commit", json=json.loads(commits[number]))


def of_discovery(number):
    import httplib2
    from googleapiclient.discovery import build

    # With an `http` of its own, it looks for no credentials.
    api = build("datastore", "v1", http=httplib2.Http(proxy_info=None), client_options={"api_endpoint": f"http://{HOST}/"}).projects()
    yield api.lookup(projectId="demo", body={}).execute
    yield api.commit(projectId="demo", body=json.loads(commits[number])).execute


for number in range(3):
    for step in globals()[f"of_{library}"](number):
        try:
            step()
        except Exception as failure:  # noqa: BLE001 (each library has errors of its own, and the program goes on after all)
            print(repr(failure), file=sys.stderr)

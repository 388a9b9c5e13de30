"""Puts entities with incomplete keys until its input ends, with Python's client or with ndb. See test_kills.py and test_copies.py."""

import itertools
import os
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

from google.cloud import datastore, ndb

assert os.environ["DATASTORE_EMULATOR_HOST"], "the client would dial Google; use tests/clients/run"
library, *boxes = sys.argv[1:]
client = (ndb if library == "ndb" else datastore).Client(project="demo")
ended = threading.Event()


class Message(ndb.Model):
    number = ndb.IntegerProperty()


def put(box):
    if library == "ndb":
        with client.context():
            return Message(parent=ndb.Key("Box", box)).put().id()
    message = datastore.Entity(client.key("Box", box, "Message"))
    client.put(message)
    return message.key.id


def fill_with_numbers(box):
    for number in itertools.takewhile(lambda _: not ended.is_set(), itertools.count()):
        with client.context():
            future = Message(parent=ndb.Key("Box", box), number=number).put_async()
            future.wait()
        failure = future.exception()
        os.write(sys.stdout.fileno(), f"{box} {number} {repr(failure) if failure else 'OK'}\n".encode())


def fill(box):
    while not ended.is_set():
        os.write(sys.stdout.fileno(), f"{box} {put(box)}\n".encode())


threading.Thread(target=lambda: (os.read(0, 1), ended.set()), daemon=True).start()
with ThreadPoolExecutor(len(boxes)) as pool:
    list(pool.map(fill_with_numbers if "NUMBERED" in os.environ else fill, boxes))

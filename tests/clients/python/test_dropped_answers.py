"""Each library calls through a proxy that drops the first answer of each method. No commit applies twice, through a gateway or at
`quorate serve`. The test also measures which libraries repeat a commit, which docs/compatibility.md and `Resends` rely on.

Each program makes three rounds of calls, and goes on after any error. A round puts a message with its number, and another with 100 more in a transaction.
"""

import collections
import contextlib
import ctypes
import http.client
import json
import os
import re
import select
import socket
import struct
import subprocess
import sys
import threading
from pathlib import Path

import hpack
import pytest
from google.cloud import datastore
from test_copies import NODE, Gateway
from test_kills import CACHE, CLIENTS, PROGRAMS, wait_until

ROUNDS = 3
JAVA, PYTHON = [*PROGRAMS["java"][:-1], CLIENTS / "java/Steps.java"], [sys.executable, CLIENTS / "python/steps.py"]
# Each caller's program, and whether it repeats a commit outside a transaction.
CALLERS = {
    "go": ([CACHE / "steps"], True),
    "java": (JAVA, True),
    # Over gRPC, this version leaves a broken connection to its program. It is treated as over HTTP all the same.
    "java-grpc": (JAVA, False),
    "ndb": (PYTHON, True),
    "discovery": (PYTHON, True),
    "curl": (None, True),
    "python": (PYTHON, False),
    "python-http": (PYTHON, False),
    "node": (["node", CLIENTS / "node/steps.js"], False),
    "requests": (PYTHON, False),
    "net/http": ([CACHE / "steps"], False),
}
PREFACE, HEADERS, PRIORITY = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", 1, 0x20


def take_frames(buffer):
    """Removes the whole frames of HTTP/2 from a buffer."""
    while len(buffer) >= 9 and len(buffer) >= (end := 9 + int.from_bytes(buffer[:3], "big")):
        yield bytes(buffer[:end])
        del buffer[:end]


class Proxy:
    """It serves a program that makes one call at a time. In place of an answer that it drops, it closes the program's connection, and resets its own."""

    def __init__(self, target):
        self.socket, self.target = socket.create_server(("127.0.0.1", 0)), target
        self.calls, self.is_in_transaction = collections.Counter(), False
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            threading.Thread(target=self.carry, args=(self.socket.accept()[0],), daemon=True).start()

    def is_first(self, path):
        method = re.split("[/:]", path.split("?")[0])[-1].lower()
        if method in ("begintransaction", "runquery"):
            self.is_in_transaction = method == "begintransaction"
        if method == "commit" and not self.is_in_transaction:
            method = "plain commit"
        self.calls[method] += 1
        return self.calls[method] == 1

    def carry(self, near):
        decoder, sent, answered, is_http2, drops = hpack.Decoder(), bytearray(), bytearray(), None, 0
        with contextlib.suppress(OSError), near, socket.create_connection(self.target) as far:
            for side in near, far:
                side.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := (source := select.select([near, far], [], [])[0][0]).recv(1 << 16):
                if source is near:
                    far.sendall(data)
                    is_http2 = data.startswith(PREFACE) if is_http2 is None else is_http2
                    sent += data.removeprefix(PREFACE) if is_http2 else b""
                    heads = [it[14 if it[4] & PRIORITY else 9 :] for it in take_frames(sent) if it[3] == HEADERS]
                    paths = [dict(decoder.decode(it))[":path"] for it in heads] + re.findall(r"^POST (\S+)", data.decode("latin-1"))
                    drops += sum(map(self.is_first, paths))
                    continue
                answered += data if is_http2 else b""
                for piece in take_frames(answered) if is_http2 else [data]:
                    if drops and (not is_http2 or piece[3] == HEADERS):
                        return far.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                    near.sendall(piece)


def start(caller, box, proxy):
    host = "{}:{}".format(*proxy.socket.getsockname())
    key = {"path": [{"kind": "Box", "name": box}, {"kind": "Message"}]}
    inserts = [{"insert": {"key": key, "properties": {"number": {"integerValue": number}}}} for number in range(ROUNDS)]
    commits = [json.dumps({"mode": "NON_TRANSACTIONAL", "mutations": [it]}) for it in inserts]
    environment = {**os.environ, "DATASTORE_EMULATOR_HOST": host, "GOOGLE_CLOUD_DISABLE_GRPC": "true" * (caller == "python-http")}
    if caller != "curl":
        return subprocess.Popen([*CALLERS[caller][0], caller.removesuffix("-http"), box, *commits], env=environment)
    calls = [call for commit in commits for call in [("lookup", "{}"), ("lookup", "{}"), ("commit", commit)]]
    words = [word for method, body in calls for word in ("--next", "-s", "--noproxy", "*", "--json", body, f"{host}/v1/projects/demo:{method}")]
    return subprocess.Popen(["curl", *words[1:]], stdout=subprocess.DEVNULL)


@pytest.fixture(params=["gateway", "serve"])
def target(request, tmp_path):
    if request.param == "serve":
        yield NODE.split(":")
    else:
        yield (gateway := Gateway(tmp_path / "list")).socket.getsockname()
        gateway.process.kill()


def test_no_commit_applies_twice_and_only_the_expected_callers_repeat_one(target):
    proxies, box = {caller: Proxy(target) for caller in CALLERS}, lambda caller: f"{target[1]}-{caller}"
    programs = [start(caller, box(caller), proxy) for caller, proxy in proxies.items()]
    assert [program.wait(timeout=300) for program in programs] == [0] * len(programs)

    client = datastore.Client(project="demo")
    stored = lambda caller: sorted(it["number"] for it in client.query(kind="Message", ancestor=client.key("Box", box(caller))).fetch())
    for caller, proxy in proxies.items():
        numbers = stored(caller)
        assert numbers[:ROUNDS] == list(range(ROUNDS)) and len(set(numbers)) == len(numbers), (caller, numbers)
        assert (proxy.calls["plain commit"] > ROUNDS) == CALLERS[caller][1], (caller, proxy.calls)
        assert not proxy.calls["begintransaction"] or numbers[-1] == 100 + ROUNDS - 1, (caller, numbers)


def test_no_copy_applies_if_only_the_client_hears_of_the_break():
    """A filter that takes no packet keeps the first connection open at the node, and its answer unacknowledged."""
    key = {"path": [{"kind": "Box", "name": "one-sided"}, {"kind": "Message"}]}
    body = json.dumps({"mode": "NON_TRANSACTIONAL", "mutations": [{"insert": {"key": key}}]})
    first, second = connections = [http.client.HTTPConnection(NODE) for _ in range(2)]
    first.connect()
    take_nothing, attach_filter = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0)), 26
    first.sock.setsockopt(socket.SOL_SOCKET, attach_filter, struct.pack("HP", 1, ctypes.addressof(take_nothing)))
    client = datastore.Client(project="demo")
    stored = lambda: len(list(client.query(kind="Message", ancestor=client.key("Box", "one-sided")).fetch()))
    first.send(f"POST /v1/projects/demo:commit HTTP/1.1\r\nHost: {NODE}\r\nContent-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
    wait_until(stored)
    # The node's table of connections shows that it has sent its answer.
    ports = f":{first.sock.getsockname()[1]:04X} 01 "
    wait_until(lambda: re.search(ports + "(?!00000000)", Path("/proc/net/tcp").read_text()))
    second.request("POST", "/v1/projects/demo:commit", body, {"Content-Type": "application/json"})
    assert (second.getresponse().status, stored()) == (504, 1)
    for connection in connections:
        connection.close()

"""Go, ndb and Java send a commit again that has lost its answer. Through a gateway, no such copy applies.

The programs are those of test_kills.py. With NUMBERED, each message has a number, and they print what they were told of it.
"""

import collections
import contextlib
import os
import re
import select
import signal
import socket
import struct
import subprocess
import threading
import time

import pytest
from google.cloud import datastore
from test_kills import CLIENTS, PROGRAMS, wait_until

LIBRARIES, CALLERS, RESTARTS = ["go", "ndb", "java"], 4, int(os.environ.get("RESTARTS", "3"))
NODE = os.environ["DATASTORE_EMULATOR_HOST"]


class Gateway:
    """A gateway under a supervisor, which holds its port."""

    def __init__(self, commit_list):
        self.socket, self.list = socket.create_server(("127.0.0.1", 0)), commit_list
        self.start()

    def start(self):
        script = 'LISTEN_FDS=1 LISTEN_PID=$$ exec "$QUORATE" gateway --nodes "$1" --list "$2" 3<&0 </dev/null'
        self.process = subprocess.Popen(["sh", "-c", script, "sh", NODE, self.list], stdin=self.socket)

    def restart(self, how, meanwhile=lambda: None):
        self.process.send_signal(how)
        meanwhile()
        self.process.wait()
        self.start()


class Relay:
    """Passes connections on. After `lose_answers`, it resets each of them when the gateway next writes to it.

    While it `swallows_answers`, it closes a connection in order instead of passing the end of a gRPC answer on."""

    swallows_answers = False

    def __init__(self, target):
        self.socket, self.target, self.losses = socket.create_server(("127.0.0.1", 0)), target, 0
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            threading.Thread(target=self.carry, args=(self.socket.accept()[0], self.losses), daemon=True).start()

    def carry(self, near, losses):
        with contextlib.suppress(OSError), near, socket.create_connection(self.target) as far:
            for side in near, far:
                side.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                side.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            while data := (source := select.select([near, far], [], [])[0][0]).recv(1 << 16):
                if source is far and losses != self.losses:
                    return
                if self.swallows_answers and b"grpc-status" in data:
                    return far.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, bytes(8))
                (far if source is near else near).sendall(data)

    def lose_answers(self):
        self.losses += 1


class Programs:
    """One for each library."""

    def __init__(self, folder, server, callers=CALLERS, **variables):
        host, port = server.socket.getsockname()
        environment = {**os.environ, **variables, "DATASTORE_EMULATOR_HOST": f"{host}:{port}"}
        self.folder, self.processes = folder, []
        self.boxes = {it: [f"{folder.name}-{it}-{n}" for n in range(callers)] for it in LIBRARIES}
        for library, boxes in self.boxes.items():
            command, output = [*PROGRAMS[library], *boxes], (folder / library).open("w")
            self.processes.append(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=output, env=environment))

    def __enter__(self):
        self.go_on()
        return self

    def __exit__(self, *_):
        self.signal(signal.SIGCONT)
        for process in self.processes:
            process.communicate()
        assert not any(process.returncode for process in self.processes)

    def signal(self, which):
        for process in self.processes:
            process.send_signal(which)

    def told(self, library):
        return (self.folder / library).read_text()

    def go_on(self):
        """Waits until each has had some more commits succeed, or any has ended."""
        successes = lambda library: len(re.findall(r"(OK|\d)$", self.told(library), re.MULTILINE))
        wanted = {library: successes(library) + 5 * CALLERS for library in LIBRARIES}
        has_ended = lambda: any(process.poll() is not None for process in self.processes)
        wait_until(lambda: has_ended() or all(successes(library) >= wanted[library] for library in LIBRARIES))

    def stored(self, library):
        client = datastore.Client(project="demo")
        query = lambda box: client.query(kind="Message", ancestor=client.key("Box", box))
        return [(box, message) for box in self.boxes[library] for message in query(box).fetch()]


@pytest.fixture
def gateway(tmp_path):
    (memory := tmp_path / "memory").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m", "tmpfs", memory], check=True)
    yield (gateway := Gateway(memory / "list"))
    gateway.process.kill()


def test_no_copy_applies_and_no_commit_is_falsely_denied(tmp_path, gateway):
    relay = Relay(gateway.socket.getsockname())
    with Programs(tmp_path, relay, NUMBERED="1") as programs:

        def lose_answers_until_all_have_sent_copies():
            for _ in range(30):
                relay.lose_answers()
                programs.go_on()
                if all("same mutations" in programs.told(library) for library in LIBRARIES):
                    return

        def stop_beside_paused_programs():
            programs.signal(signal.SIGSTOP)
            gateway.restart(signal.SIGTERM, lambda: (time.sleep(0.3), programs.signal(signal.SIGCONT)))

        def crash_with_a_full_list():
            other, refusals = gateway.list.with_name("other"), programs.told("go").count("commit list")
            with contextlib.suppress(OSError):
                other.write_bytes(bytes(32 << 20))
            relay.lose_answers()
            wait_until(lambda: programs.told("go").count("commit list") > refusals)
            gateway.restart(signal.SIGKILL, other.unlink)

        stop, crash = lambda: gateway.restart(signal.SIGTERM), lambda: gateway.restart(signal.SIGKILL)
        for fault in [lose_answers_until_all_have_sent_copies, stop, stop_beside_paused_programs, crash, crash_with_a_full_list]:
            fault()
            programs.go_on()

    for library in LIBRARIES:
        told = [line.split(" ", 2) for line in programs.told(library).splitlines()]
        stored = collections.Counter((box, str(message["number"])) for box, message in programs.stored(library))
        for box, number, words in told:
            is_denied = "did nothing" in words or "Nothing was written" in words
            assert stored[box, number] in ([1] if words == "OK" else [0] if is_denied else [0, 1]), (box, number, words)
        assert "same mutations" in programs.told(library), f"{library} has sent no copy"


def test_no_copy_applies_if_a_relay_loses_the_end_of_an_answer_and_closes_in_order(tmp_path, gateway):
    """Bug 4170."""
    relay = Relay(gateway.socket.getsockname())
    with Programs(tmp_path, relay, callers=1, NUMBERED="1") as programs:
        relay.swallows_answers = True
        wait_until(lambda: "error" in programs.told("go"))
        relay.swallows_answers = False

    numbers = [message["number"] for _, message in programs.stored("go")]
    assert len(numbers) == len(set(numbers))


def test_equal_commits_all_apply_through_orderly_restarts(tmp_path, gateway):
    with Programs(tmp_path, gateway) as programs:
        for _ in range(RESTARTS):
            gateway.restart(signal.SIGTERM)
            programs.go_on()

    for library in LIBRARIES:
        stored = [f"{box} {message.id}" for box, message in programs.stored(library)]
        assert sorted(stored) == sorted(programs.told(library).splitlines()), library


def test_gos_equal_commits_all_apply_after_its_own_cancellations(tmp_path, gateway):
    with Programs(tmp_path, gateway, CANCELS="1") as programs:
        for _ in range(5):
            programs.go_on()

    stored = {f"{box} {message.id}" for box, message in programs.stored("go")}
    assert set(programs.told("go").splitlines()) <= stored


def test_javas_equal_commits_all_apply_after_its_own_cancellations(gateway):
    host, port = gateway.socket.getsockname()
    command = [*PROGRAMS["java"][:-1], CLIENTS / "java/Cancel.java", "cancelled"]
    told = subprocess.check_output(command, env={**os.environ, "DATASTORE_EMULATOR_HOST": f"{host}:{port}"}).split()

    client = datastore.Client(project="demo")
    stored = {message.id for message in client.query(kind="Message", ancestor=client.key("Box", "cancelled")).fetch()}
    assert len(stored.intersection(map(int, told))) == 200 < len(stored)

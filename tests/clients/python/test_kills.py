"""All five libraries put entities with incomplete keys through a gateway, while the nodes that it uses are killed.

Each program is given some boxes, puts messages in each from a caller of its own, and prints the box and the id of every
message that it was told is stored. It keeps its library's default retries, and fails at the first error.

KILLS is the number of kills. With MAIL_WRITES, `quorate bench mail` runs beside it at that rate.
"""

import json
import os
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

from google.cloud import datastore

CLIENTS, CACHE = Path(__file__).parents[1], Path(os.environ["QUORATE_CACHE"])
DEMO = Path(os.environ["QUORATE_DEMO"])
KILLS, CALLERS = int(os.environ.get("KILLS", "3")), 8
PROGRAMS = {
    "go": [CACHE / "put"],
    "java": ["java", "-cp", (CACHE / "classpath").read_text(), CLIENTS / "java/Put.java"],
    "node": ["node", CLIENTS / "node/put.js"],
    "python": [sys.executable, CLIENTS / "python/put.py", "python"],
    "ndb": [sys.executable, CLIENTS / "python/put.py", "ndb"],
}


def wait_until(holds):
    deadline = time.monotonic() + 120
    while not holds():
        assert time.monotonic() < deadline
        time.sleep(0.05)


def metric(name, node):
    metrics = urllib.request.urlopen(f"http://{os.environ['DATASTORE_EMULATOR_HOST']}/metrics").read().decode()
    return int(metrics.split(f'quorate_gateway_{name}{{node="{node}"}}')[1].split()[0])


def kill_while_in_use(node):
    wait_until(lambda: metric("node_healthy", node))
    before = metric("sent_total", node)
    wait_until(lambda: metric("sent_total", node) > before + 100)
    subprocess.run([os.environ["QUORATE"], "fault", "--dir", DEMO, "restart", node], check=True)


def start_mail(writes):
    mail = [os.environ["QUORATE"], "bench", "mail", "--dir", DEMO, "--seed", str(os.getpid()), "--writes", writes]
    mail += ["--users", "100000"]
    subprocess.run([*mail, "--stage", "preload"], check=True)
    return subprocess.Popen([*mail, "--stage", "first-run", "--seconds", str(15 + 4 * KILLS)])


def test_nothing_fails_and_nothing_is_stored_twice(tmp_path):
    mail = [start_mail(writes) for writes in os.environ.get("MAIL_WRITES", "").split()]
    boxes = {library: [f"{library}-{n}" for n in range(CALLERS)] for library in PROGRAMS}
    programs = {
        library: subprocess.Popen([*command, *boxes[library]], stdin=subprocess.PIPE, stdout=(tmp_path / library).open("w"))
        for library, command in PROGRAMS.items()
    }
    try:
        wait_until(lambda: all((tmp_path / library).stat().st_size for library in PROGRAMS))
        nodes = json.loads((DEMO / "cluster.json").read_text())["nodes"]
        nearest = [node["name"] for node in nodes if node["region"] == nodes[0]["region"]]
        for kill in range(KILLS):
            kill_while_in_use(nearest[kill % len(nearest)])
        assert all(program.poll() is None for program in mail), "the load has ended before the last kill"
    finally:
        for program in [*programs.values(), *mail]:
            program.communicate()

    client = datastore.Client(project="demo")
    for library, program in programs.items():
        told = (tmp_path / library).read_text().splitlines()
        queries = {box: client.query(kind="Message", ancestor=client.key("Box", box)) for box in boxes[library]}
        stored = [f"{box} {message.id}" for box, query in queries.items() for message in query.fetch()]
        print(f"{library}: {len(told)} acknowledged, {len(stored)} stored")
        assert program.returncode == 0 and sorted(stored) == sorted(told), library
    assert not any(program.returncode for program in mail)

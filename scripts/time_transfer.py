"""Times `quorate import` and `quorate export` on a new demo, and checks that what comes out is what went in.

Usage: python3 scripts/time_transfer.py QUORATE_BINARY ENTITIES
"""

import json
import os
import random
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from running import running

WORDS = ["".join(random.choices("abcdefghijklmnop", k=random.randint(2, 9))) for _ in range(3000)]
GROUP_SIZES: dict[str, Callable[[], int]] = {
    "mailboxes": lambda: int(20 * random.paretovariate(1.1)),
    "one-group": lambda: sys.maxsize,
    "singles": lambda: 1,
}


def write_messages(file: Path, project: str, count: int) -> None:
    user = left = 0
    with file.open("w") as out:
        for number in range(count):
            if left == 0:
                user, left = user + 1, GROUP_SIZES[project]()
            left -= 1
            message = {"kind": "Message", "id": str(random.randrange(2**52, 2**53))}
            key = {"partitionId": {"projectId": project}, "path": [{"kind": "User", "name": f"u{user}"}, message]}
            properties = {
                "folder": {"stringValue": random.choice(["inbox", "sent"])},
                "time": {"timestampValue": f"2026-01-01T00:00:{number % 60:02}Z"},
                "score": {"doubleValue": random.random()},
                "labels": {"arrayValue": {"values": [{"stringValue": word} for word in random.sample(WORDS, 2)]}},
                "body": {"stringValue": " ".join(random.choices(WORDS, k=60)), "excludeFromIndexes": True},
            }
            print(json.dumps({"key": key, "properties": properties}), file=out)


def digest(file: Path) -> int:
    with file.open() as lines:
        return sum(hash(json.dumps(json.loads(line), sort_keys=True)) for line in lines)


def measure(binary: str, count: int, folder: Path) -> None:
    given, exported = folder / "in.jsonl", folder / "out.jsonl"
    for project in GROUP_SIZES:
        write_messages(given, project, count)
        for command in (["import", str(given)], ["export", "--output", str(exported)]):
            began = time.monotonic()
            flags = ["--project", project, "--dir", str(folder)]
            child = subprocess.Popen([binary, *command, *flags], stdout=subprocess.DEVNULL)
            _, status, usage = os.wait4(child.pid, 0)
            assert status == 0
            rate = count / (time.monotonic() - began)
            print(f"{project}, {command[0]}: {rate:.0f} entities/s, in {usage.ru_maxrss >> 10} MiB", flush=True)
        assert digest(given) == digest(exported)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name, running("demo", "--port", "0", "--dir", name, binary=sys.argv[1]):
        measure(sys.argv[1], int(sys.argv[2]), Path(name))

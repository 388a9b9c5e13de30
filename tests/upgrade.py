#!/usr/bin/env python3
"""Upgrades a cluster of an earlier release under load, by the steps of CHANGELOG.md and docs/formats.md, and restores its backup.

The cluster has five regions on loopback, TLS, tokens, an encrypted backup, and gateways of both releases. `quorate-check` judges all
that it is answered meanwhile. Beside it, writers that may see no error keep a ledger, which each restored cluster must match exactly.
"""

import argparse
import itertools
import json
import os
import secrets
import shutil
import subprocess
import tempfile
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from datetime import UTC, datetime
from pathlib import Path
from threading import Event
from typing import Any

BUILT = Path(__file__).resolve().parent.parent / "target/release"
REGIONS = ["us-east", "us-central", "us-west", "eu-west", "eu-east"]
# The others need version 14, or fill the cores.
HOSTILE = "cursors,overlap,call-orders,forged-ids,new-keys,allocated-ids,versions,stored-cursors,mirrors,queues"
INDEXES = """indexes:
- {kind: Item, ancestor: yes, properties: [{name: colour}, {name: value, direction: desc}]}
"""
# The time of each commit, by the two keys that it has written.
Ledger = dict[tuple[str, str, str], datetime]


def say(text: str) -> None:
    print(f"{datetime.now(UTC):%H:%M:%S} {text}", flush=True)


def require(holds: object, why: str) -> None:
    if not holds:
        raise AssertionError(why)


def eventually(what: str, holds: Callable[[], object]) -> None:
    deadline = time.monotonic() + 90
    while not holds():
        require(time.monotonic() < deadline, f"gave up waiting until {what}")
        time.sleep(0.2)


class Cluster:
    """The files of `quorate cluster init`, and the processes that run on them."""

    def __init__(self, binary: Path, folder: Path, port: int, regions: list[str], *flags: object) -> None:
        self.binary, self.folder, self.port, self.regions = binary, folder, port, regions
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.endpoints = {region: f"127.0.0.1:{port + 10 + n}" for n, region in enumerate(regions)}
        nodes = [f"{region}=127.0.0.1:{port + n}:{port + 10 + n}" for n, region in enumerate(regions)]
        self.environment = dict(os.environ)
        self.run("cluster", "init", "--out", folder, "--secure", "--shards", 16, "--partitions", 2, *flags, *nodes)
        self.environment |= {
            "QUORATE_CA": str(folder / "certs/ca.pem"),
            "QUORATE_TOKEN": (folder / "root.token").read_text().strip(),
            "QUORATE_ENDPOINT": self.endpoints[regions[0]],
        }
        (folder / "counters").mkdir()
        for config in folder.glob("*.toml"):
            settings = f'stop_notice_s = 2\ncache_mib = 64\ncounter_dir = "{folder}/counters"\n'
            config.write_text(settings + config.read_text())

    def attempt(self, *words: object) -> subprocess.CompletedProcess[str]:
        command = [str(word) for word in (self.binary, *words)]
        return subprocess.run(command, env=self.environment, capture_output=True, text=True, timeout=180, check=False)

    def run(self, *words: object) -> str:
        done = self.attempt(*words)
        require(done.returncode == 0, f"{words} has failed:\n{done.stdout}{done.stderr}")
        return done.stdout

    def refuse(self, reason: str, *words: object) -> None:
        done = self.attempt(*words)
        said = done.stdout + done.stderr
        require(done.returncode != 0 and reason in said, f"{words} was not refused for {reason!r}:\n{said}")

    def start(self, name: str, *words: object, **variables: str) -> None:
        """Starts a process, in place of the one that has this name."""
        if before := self.processes.get(name):
            before.terminate()
            require(before.wait(60) == 0, f"{name} has not stopped in order")
        with (self.folder / f"{name}.log").open("ab") as log:
            command = [str(word) for word in words]
            self.processes[name] = subprocess.Popen(command, env=os.environ | variables, stdout=log, stderr=log)

    def start_node(self, region: str, binary: Path) -> None:
        self.start(region, binary, "node", "--config", self.folder / f"{region}-1.toml")

    def restart_node(self, region: str, binary: Path) -> None:
        say(f"restarting {region} with {binary.name}")
        self.start_node(region, binary)
        self.run("status", "--wait", 90)

    def gateway(self, region: str) -> str:
        return f"127.0.0.1:{self.port + 20 + self.regions.index(region)}"

    def start_gateway(self, region: str, binary: Path, token: str) -> None:
        flags = ["--nodes", ",".join(self.endpoints.values()), "--listen", self.gateway(region), "--region", region]
        flags += ["--list", str(self.folder / f"{region}.list"), "--ca", self.environment["QUORATE_CA"]]
        self.start(f"gateway-{region}", binary, "gateway", *flags, QUORATE_TOKEN=token)

        def answers() -> bool:
            try:
                return bool(call(self.gateway(region), "beginTransaction", {}))
            except OSError:
                return False

        eventually(f"the gateway of {region} answers", answers)

    @contextmanager
    def running(self) -> Iterator[None]:
        try:
            for region in self.regions:
                self.start_node(region, self.binary)
            self.run("cluster", "create", "--config", self.folder / f"{self.regions[0]}-1.toml")
            self.run("status", "--wait", 90)
            yield
            ended = [name for name, it in self.processes.items() if it.poll() is not None and name != "check"]
            require(not ended, f"{ended} have ended by themselves")
        finally:
            for process in self.processes.values():
                process.kill()
                process.wait()

    def assert_has(self, ledger: Ledger, until: datetime) -> None:
        found = set()
        for line in self.run("export", "--project", "ledger").splitlines():
            root, note = json.loads(line)["key"]["path"]
            found.add((root["kind"], root["name"], note["id"]))
        expected = {key for key, written in ledger.items() if written <= until}
        require(expected and found == expected, f"it lacks {expected - found}, and should not have {found - expected}")
        say(f"it has exactly the ledger's {len(found)} entities")


def call(gateway: str, method: str, request: dict[str, Any]) -> Any:
    url, headers = f"http://{gateway}/v1/projects/ledger:{method}", {"Content-Type": "application/json"}
    try:
        with urllib.request.urlopen(urllib.request.Request(url, json.dumps(request).encode(), headers), timeout=60) as it:
            return json.load(it)
    except urllib.error.HTTPError as error:
        raise OSError(f"{datetime.now(UTC):%H:%M:%S} {method} at {gateway}: {error.read().decode()}") from None


def keep_ledger(gateway: str, writer: str, is_over: Event) -> Ledger:
    """Notes each number in two groups at once, and reads both back. Large values go to blob files before the upgrade."""
    ledger: Ledger = {}
    for number in map(str, itertools.takewhile(lambda _: not is_over.wait(0.05), itertools.count(1))):
        keys = [{"path": [{"kind": side, "name": writer}, {"kind": "Note", "id": number}]} for side in ("Left", "Right")]
        properties = {"body": {"stringValue": secrets.token_hex(800), "excludeFromIndexes": True}}
        mutations = [{"insert": {"key": key, "properties": properties}} for key in keys]
        commit = {"mode": "TRANSACTIONAL", "mutations": mutations, **call(gateway, "beginTransaction", {})}
        written = datetime.fromisoformat(call(gateway, "commit", commit)["mutationResults"][0]["updateTime"])
        ledger |= {(side, writer, number): written for side in ("Left", "Right")}
        found = call(gateway, "lookup", {"keys": keys}).get("found", [])
        require([it["entity"]["properties"] for it in found] == [properties] * 2, f"{keys} were read as {found}")
    return ledger


def upgrade(cluster: Cluster, old: Path, new: Path, key: Path, token: str) -> dict[str, datetime]:
    """Returns some moments on the way."""
    moments = {}

    def pause(name: str) -> None:
        time.sleep(6)
        moments[name] = datetime.now(UTC)
        time.sleep(2)

    pause("before the new release")
    for region in REGIONS[:2]:
        cluster.restart_node(region, new)
    cluster.binary = new
    cluster.refuse(REGIONS[2], "cluster", "upgrade")
    pause("among both releases")
    for region in REGIONS[:2]:
        cluster.restart_node(region, old)
    for region in REGIONS:
        cluster.restart_node(region, new)
    cluster.start_gateway(REGIONS[-1], new, token)
    cluster.run("verify")
    pause("just before the upgrade")
    if not (cluster.folder / "backup.key").exists():
        cluster.refuse("backup.key", "cluster", "upgrade")
        shutil.copy(key, cluster.folder / "backup.key")
    cluster.run("cluster", "upgrade", "--dry-run")
    say(cluster.run("cluster", "upgrade").splitlines()[-1])
    eventually("the stores are converted", lambda: not any(cluster.folder.glob("data/*/state/*.blob")))
    pause("after the upgrade")
    cluster.run("index", "apply", key.with_name("index.yaml"), "--wait")

    say("the old release must now refuse a data folder")
    cluster.start_node(REGIONS[-1], old)
    require(cluster.processes.pop(REGIONS[-1]).wait(60) != 0, "the old release has run after the upgrade")
    cluster.restart_node(REGIONS[-1], new)
    pause("at the end")
    return moments


def examine(old: Path, new: Path, check: Path, folder: Path, port: int, rate: int) -> None:
    key, indexes, backup = folder / "key", folder / "index.yaml", f"file://{folder}/backup"
    key.write_text(secrets.token_hex(32))
    indexes.write_text(INDEXES)
    cluster, is_over = Cluster(old, folder / "cluster", port, REGIONS, "--indexes", indexes), Event()
    with cluster.running(), ThreadPoolExecutor(8) as pool:
        # A cluster at version 13 stores the key itself.
        if "at version 13" not in cluster.run("status"):
            shutil.copy(key, cluster.folder / "backup.key")
        cluster.run("backup", "start", "--to", backup, "--key-file", key)
        token = cluster.run("token", "create", "--access", "write", "--all-projects").strip()
        for region, binary in zip(REGIONS, [old, new, new, old, old], strict=True):
            cluster.start_gateway(region, binary, token)
        flags = ["--endpoints", ",".join(f"{region}={it}" for region, it in cluster.endpoints.items())]
        flags += ["--gateways", ",".join(f"{region}={cluster.gateway(region)}" for region in REGIONS)]
        flags += ["--ca", cluster.environment["QUORATE_CA"], "--hostile", HOSTILE, "--length", "1h"]
        cluster.start("check", check, *flags, "--rate", rate, "--dir", folder, QUORATE_TOKEN=token)
        # The last region's gateway is restarted, which its clients do notice.
        writers = [pool.submit(keep_ledger, cluster.gateway(region), region, is_over) for region in REGIONS[:-1]]
        try:
            moments = upgrade(cluster, old, new, key, token)
        finally:
            is_over.set()
        cluster.processes["check"].terminate()
        has_passed = cluster.processes["check"].wait(300) == 0
        print((cluster.folder / "check.log").read_text())
        ledger = {key: written for writer in writers for key, written in writer.result().items()}
        require(has_passed, "the check has failed")
        cluster.assert_has(ledger, datetime.now(UTC))
        cluster.run("verify")
        cluster.run("backup", "wait")
        require(not json.loads(cluster.run("backup", "verify", "--json", "--key-file", key))["gaps"], "there is a gap")

    for number, (name, moment) in enumerate(moments.items()):
        say(f"restoring to a time {name}")
        flags = ["--restore-from", backup, "--key-file", str(key), "--time", moment.isoformat()]
        restored = Cluster(new, folder / f"restored-{number}", port, REGIONS[:3], *flags)
        shutil.copy(key, restored.folder / "backup.key")
        with restored.running():
            restored.assert_has(ledger, moment)
            restored.run("verify")
        shutil.rmtree(restored.folder)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old", type=Path, help="the binary of 8ca22a63 or b299f29f")
    parser.add_argument("--new", type=Path, default=BUILT / "quorate")
    parser.add_argument("--check", type=Path, default=BUILT / "quorate-check")
    parser.add_argument("--port", type=int, default=26700, help="the first of 30")
    parser.add_argument("--rate", type=int, default=300, help="the check's actions a second")
    given = parser.parse_args()
    folder = Path(tempfile.mkdtemp(prefix="quorate-upgrade-"))
    say(f"the files and logs are in {folder}, which is kept if this fails")
    examine(given.old.resolve(), given.new.resolve(), given.check.resolve(), folder, given.port, given.rate)
    shutil.rmtree(folder)
    print("upgrade: passed")


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Runs `quorate bench mail` once for each named setup, and prints what it costs.

    scripts/backup_costs.py bare usual backup -- --writes 5000 --seconds 30

`bare` keeps no history for `read_time`, `usual` is the default, and `backup` also backs up to a folder, with a key.
`restore` is `backup`, after which the cluster is killed, restored on one node, and compared with its last export.
With `--faults`, one region goes dark and another's node is killed while the load runs.
"""

import argparse
import hashlib
import json
import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from running import QUORATE, running


def quorate(*words: str) -> str:
    return subprocess.run([QUORATE, *words], stdout=subprocess.PIPE, text=True, check=True).stdout


def export(folder: str, file: str) -> str:
    began = time.monotonic()
    quorate("export", "--dir", folder, "--project", "bench", "--output", file)
    took, lines = time.monotonic() - began, Path(file).read_bytes()
    print(f"  export: {len(lines.splitlines()) / took:.0f} entities a second")
    return hashlib.sha256(lines).hexdigest()


def measure(setup: str, flags: list[str], has_faults: bool, home: str, to: str | None) -> None:
    demo, key = f"{home}/demo", ["--key-file", f"{home}/key"]
    url = f"{to}/{Path(home).name}" if to else f"file://{home}/backup"
    Path(key[1]).write_text(os.urandom(32).hex())
    is_backed_up, history = setup in ("backup", "restore"), 0 if setup == "bare" else 3600
    at = ["--dir", demo, "--via", "eu-east"]
    with running("demo", "--dir", demo, "--port", "0", "--gateways", "--set", f"history_s={history}", *key):
        mail = ["bench", "mail", "--dir", demo, "--seed", str(int(time.time())), *flags]
        subprocess.run([QUORATE, *mail, "--stage", "preload"], capture_output=True, check=True)
        if is_backed_up:
            quorate("backup", "start", "--to", url, *key, *at)
            quorate("backup", "wait", *at)
        faults = {12: ["dark", "us-east"], 13: ["kill", "us-central-1"], 40: ["heal"], 41: ["start", "us-central-1"]}
        lags = [0.0]
        with open(f"{home}/report", "w") as out, open(f"{home}/table", "w") as table:
            load = subprocess.Popen([QUORATE, *mail, "--stage", "first-run", "--json"], stdout=out, stderr=table)
            while load.poll() is None:
                time.sleep(1)
                status = json.loads(quorate("backup", "status", "--json", *at)) if is_backed_up else {}
                lags.append(status.get("lag_seconds", 0.0))
                if has_faults and len(lags) in faults:
                    quorate("fault", "--dir", demo, *faults[len(lags)])
        report = json.loads(Path(f"{home}/report").read_text())
        phase = report["phases"][-1]
        p99 = {name: phase["latencies"][name]["total"]["p99_ms"] for name in ("write", "read", "read_home")}
        cores, wrong = phase["figures"].get("server_cores", 0), report["wrong_answers"]
        print(f"{setup}: {cores:.2f} cores, p99 {p99}, lag at most {max(lags):.1f} s, {wrong} wrong answers")
        if setup != "restore":
            return
        before = export(demo, f"{home}/before")
        quorate("backup", "wait", *at)
        for node in json.loads(Path(f"{demo}/cluster.json").read_text())["nodes"]:
            os.kill(node["pid"], signal.SIGKILL)
    print(" ", quorate("backup", "verify", "--from", url, *key).strip())
    began = time.monotonic()
    with running("serve", "--dir", f"{home}/new", "--listen", "127.0.0.1:0", "--restore-from", url, *key):
        print(f"  restore: {time.monotonic() - began:.1f} s")
        if export(f"{home}/new", f"{home}/after") != before:
            raise SystemExit("the restored cluster differs")
        print("  the restored cluster has the same entities")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--faults", action="store_true")
    parser.add_argument("--to", metavar="URL", help="back up beneath this, such as s3://BUCKET, and not to a folder")
    parser.add_argument("words", nargs="+", metavar="SETUP... -- FLAG")
    arguments = parser.parse_args()
    setups = [word for word in arguments.words if word in ("bare", "usual", "backup", "restore")]
    for setup in setups:
        with tempfile.TemporaryDirectory() as home:
            measure(setup, arguments.words[len(setups) :], arguments.faults, home, arguments.to)


if __name__ == "__main__":
    main()

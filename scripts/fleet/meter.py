"""Records, at every whole second, what a machine and its nodes have used. The report joins these lines by time."""

import json
import os
import subprocess
import sys
import threading
import time
from pathlib import Path

import counters
from gateway import Gateway
from process import Process

TOP_EVERY_SECONDS = 10


def file_of(plan, suffix):
    host = (plan.local("server") + plan.local("generator"))[0].host
    return plan.results / f"meter-{plan.seed}-{host}.{suffix}"


def start(plan):
    meter = Process(file_of(plan, "pid"))
    if not meter.pid():
        plan.data_root.mkdir(parents=True, exist_ok=True)
        folders = ["--plan", plan.folder, "--data", plan.data_root, "--results", plan.results]
        meter.start([sys.executable, Path(__file__).parent, *folders, "meter"], file_of(plan, "log"))


def stop(plan):
    Process(file_of(plan, "pid")).stop()


def record(plan, nodes, gateways):
    """Runs until it is stopped."""
    output, lock = open(file_of(plan, "jsonl"), "a", buffering=1), threading.Lock()

    def each_second(source, read, period=1):
        while True:
            time.sleep(period - time.time() % period)
            second = round(time.time())
            if readings := read():
                with lock:
                    output.write(json.dumps({"second": second, "source": source, **readings}) + "\n")

    # A node may be slow to answer, which must not delay the reading of its counters.
    for node in nodes:
        threading.Thread(target=each_second, args=("node", lambda node=node: usage(node)), daemon=True).start()
        threading.Thread(target=each_second, args=("state", lambda node=node: state(node)), daemon=True).start()
    for gateway in gateways:
        threading.Thread(target=each_second, args=("gateway", lambda one=gateway: usage(one)), daemon=True).start()
    if plan.all("generator")[0].is_local():
        threading.Thread(target=each_second, args=("top", lambda: top(plan), TOP_EVERY_SECONDS), daemon=True).start()
    each_second("server" if nodes else "generator", lambda: machine(plan))


def machine(plan):
    own = counters.processors() | counters.segments() | counters.disk(plan.data_root)
    return {"name": file_of(plan, "jsonl").stem, **own}


def usage(node):
    try:
        own = node.process.usage()
        return own and {"name": node.name, **own, **counters.threads(own["pid"])}
    except OSError:
        return None  # A thread has ended meanwhile.


def top(plan):
    """What `quorate top` says of up to 100 gateways, by their generators' names, and as many nodes."""
    command = [plan.quorate, "top", "--json", "--rows", "100", "--endpoint", plan.all("server")[0].endpoint]
    command += ["--ca", plan.authority] if plan.token else []
    asked = subprocess.run(command, capture_output=True, env=os.environ | {"QUORATE_TOKEN": plan.token or ""})
    if asked.returncode:
        return None
    found, names = json.loads(asked.stdout), {Gateway(plan, it).port: it.name for it in plan.all("generator")}
    gateways = {names.get(int(it["name"].rpartition(":")[2])): it for it in found["gateways"]}
    return {"name": "cluster", "gateways": gateways, "nodes": found["nodes"], "findings": found["findings"]}


def timed(plan, stage, action):
    """The same action, which also notes when it began and ended for each member."""

    def act(one):
        began = time.time()
        try:
            action(one)
        finally:
            line = {"source": "stage", "name": stage, "member": one.member.name, "began": began, "ended": time.time()}
            with open(file_of(plan, "stages.jsonl"), "a") as output:
                output.write(json.dumps(line) + "\n")

    return act


def state(node):
    metrics = (node.plan.get(node.member, "/metrics") or "").splitlines()
    stale = [float(line.split()[-1]) for line in metrics if line.startswith("quorate_stale_groups")]
    try:
        disk_bytes = sum(512 * path.stat().st_blocks for path in node.files())
    except FileNotFoundError:
        disk_bytes = None
    return {"name": node.name, "stale_groups": sum(stale) if stale else None, "disk_bytes": disk_bytes}

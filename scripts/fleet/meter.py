"""Records, at every whole second, what a machine and its nodes have used. The report joins these lines by time."""

import json
import os
import sys
import threading
import time
from pathlib import Path

from process import Process


def file_of(plan, suffix):
    host = (plan.local("server") + plan.local("generator"))[0].host
    return plan.results / f"meter-{plan.seed}-{host}.{suffix}"


def start(plan):
    meter = Process(file_of(plan, "pid"))
    if not meter.pid():
        folders = ["--plan", plan.folder, "--data", plan.data_root, "--results", plan.results]
        meter.start([sys.executable, Path(__file__).parent, *folders, "meter"], file_of(plan, "log"))


def stop(plan):
    Process(file_of(plan, "pid")).stop()


def record(plan, nodes, gateways):
    """Runs until it is stopped."""
    output, lock = open(file_of(plan, "jsonl"), "a", buffering=1), threading.Lock()

    def each_second(source, read):
        while True:
            time.sleep(1 - time.time() % 1)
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
    each_second("server" if nodes else "generator", lambda name=file_of(plan, "jsonl").stem: machine(name))


def machine(name):
    first_line = Path("/proc/stat").read_text().partition("\n")[0]
    user, nice, system, _idle, _iowait, irq, softirq, stolen = map(int, first_line.split()[1:9])
    ticks = os.sysconf("SC_CLK_TCK")
    busy = user + nice + system + irq + softirq
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:"))
    segments = {way: int(values[names.index(way)]) for way in ("InSegs", "OutSegs")}
    return {"name": name, "cpu_seconds": busy / ticks, "stolen_seconds": stolen / ticks, **segments}


def usage(node):
    counters = node.process.usage()
    return counters and {"name": node.name, **counters}


def state(node):
    metrics = (node.plan.get(node.member, "/metrics") or "").splitlines()
    stale = [float(line.split()[-1]) for line in metrics if line.startswith("quorate_stale_groups")]
    try:
        disk_bytes = sum(512 * path.stat().st_blocks for path in node.files())
    except FileNotFoundError:
        disk_bytes = None
    return {"name": node.name, "stale_groups": sum(stale) if stale else None, "disk_bytes": disk_bytes}

#!/usr/bin/env python3
"""Counts the TCP segments of this machine's nodes for each kind of link, and prints them for each operation.

The kernel's totals in /proc/net/snmp mislead. They include every other program, such as a tunnel. And they count what is
sent in pieces of one MSS, but what is received after such pieces have been joined. This asks each socket, with `ss`.
"""

import argparse
import re
import subprocess
import time
from collections import Counter, defaultdict
from pathlib import Path

COLUMNS = ["sockets", "busy", "MSS", "sent: data", "bare", "bytes", "received: data", "bare", "bytes"]
BUSY = 50
"""A busy socket has sent more segments in a second than keep-alives and pings need."""

Sockets = dict[tuple[str, str, str], dict[str, int]]


def sockets(client_ports: set[str]) -> Sockets:
    """The counters of each connection of a node, by its kind and its two ends."""
    command = ["ss", "--tcp", "--info", "--numeric", "--processes", "--no-header", "--oneline", "state", "established"]
    lines = [line.split() for line in subprocess.run(command, capture_output=True, text=True, check=True).stdout.splitlines()]
    owned = [(match[1], words) for words in lines if (match := re.search(r"pid=(\d+)", words[4]))]
    is_a_clients = {words[2]: words[2].rpartition(":")[2] in client_ports for _, words in owned}
    nodes = {pid for pid, words in owned if is_a_clients[words[2]]}
    return {
        ("clients" if is_a_clients[words[2]] else "peers", words[2], words[3]): {
            name: int(value) for name, _, value in (word.partition(":") for word in words[5:]) if value.isdigit()
        }
        for pid, words in owned
        if pid in nodes
    }


def totals() -> Counter[str]:
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:"))
    return Counter({name: int(values[names.index(name)]) for name in ("OutSegs", "InSegs")})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("ports", nargs="+", help="the client ports of the nodes")
    parser.add_argument("--operations", type=float, required=True, help="these nodes' share of the operations in a second")
    parser.add_argument("--seconds", type=float, default=5)
    options = parser.parse_args()

    before, totals_before, began = sockets(set(options.ports)), totals(), time.monotonic()
    time.sleep(options.seconds)
    after, all_segments, seconds = sockets(set(options.ports)), totals() - totals_before, time.monotonic() - began
    operations = options.operations * seconds
    kinds: dict[str, list[tuple[int, Counter[str]]]] = defaultdict(list)
    for ends, counters in after.items():
        kinds[ends[0]].append((counters.get("mss", 0), Counter(counters) - Counter(before.get(ends, {}))))

    print(" " * 8, *(f"{name:>{max(len(name), 7)}}" for name in COLUMNS), sep="  ")
    for kind, links in sorted(kinds.items()):
        total = sum((counts for _, counts in links), Counter[str]())
        busiest_mss = max(links, key=lambda link: link[1]["segs_out"])[0]
        cells = [str(len(links)), str(sum(counts["segs_out"] > BUSY * seconds for _, counts in links)), str(busiest_mss)]
        for way, size in [("out", "bytes_sent"), ("in", "bytes_received")]:
            data = total[f"data_segs_{way}"]
            cells += [f"{data / operations:.2f}", f"{(total[f'segs_{way}'] - data) / operations:.2f}", f"{total[size] / operations:.0f}"]
        print(f"{kind:8}", *(f"{cell:>{max(len(name), 7)}}" for name, cell in zip(COLUMNS, cells, strict=True)), sep="  ")
    print(f"the kernel's totals: {all_segments['OutSegs'] / operations:.2f} sent, {all_segments['InSegs'] / operations:.2f} received")


if __name__ == "__main__":
    main()

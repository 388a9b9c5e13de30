"""Runs the `mail` benchmark on machines of your own. docs/performance.md is the guide.

Run `plan` once and copy its folder to every machine. Run each later command, up to `stop`, on all machines with the
same arguments: a machine finds its own lines in the list, and does what their roles call for. Then gather the
machines' results in one place, and run `report`.
"""

import argparse
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import generator
import meter
import node
import report
from gateway import Gateway
from plan import Failure, Plan


def parser():
    top = argparse.ArgumentParser(prog="fleet", description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    for name, default, text in [
        ("plan", "fleet-plan", "the folder that `plan` writes"),
        ("data", "fleet-data", "where this machine keeps the nodes' data, on the disk to be measured"),
        ("results", "fleet-results", "where this machine writes logs and measurements"),
    ]:
        variable = f"FLEET_{name.upper()}"
        top.add_argument(f"--{name}", type=lambda path: Path(path).resolve(), metavar="DIR",
                         default=os.environ.get(variable, default), help=f"{text} [${variable}, or {default}]")
    commands = top.add_subparsers(dest="command", required=True)

    def command(name, text):
        return commands.add_parser(name, help=text, description=text)

    plan = command("plan", "write the configuration and certificates; flags after -- go to `quorate cluster init`")
    plan.add_argument("machines", type=Path, help="a file with lines of ROLE REGION ADDRESS")
    plan.add_argument("--quorate", default="target/release/quorate", metavar="FILE",
                      help="the binary, which must have the same absolute path on every machine")
    plan.add_argument("--server", metavar="FILE", help="another binary for the nodes, such as an older commit's")
    plan.add_argument("--users", type=int, required=True, help="users in all regions together")
    plan.add_argument("--mailboxes", choices=["small", "full"], default="small")
    plan.add_argument("--direct", action="store_true", help="call the nodes, and not a gateway beside each generator")
    plan.add_argument("--gateway-port", type=int, default=7000, metavar="FIRST",
                      help="the gateways listen on loopback, on ports FIRST, FIRST+1, ... [7000]")
    start = command("start", "start meters, nodes and gateways, create the cluster if it is new, and wait until ready; "
                             "flags after -- go to `quorate gateway`")
    start.add_argument("--set", action="append", default=[], metavar="KEY=VALUE",
                       help="a top-level setting of the nodes, with its value as in TOML")
    start.add_argument("--memory-mib", type=int,
                       help="limit each node's memory, with the kernel's cache, by a cgroup; this needs root")
    start.add_argument("--cgroup", type=Path, metavar="DIR",
                       help="make the nodes' cgroups in this one, which must be able to limit memory [this command's]")
    command("preload", "create the users; flags after -- go to `quorate bench mail`")
    command("rest", "wait until the nodes have finished compacting")
    run = command("run", "offer load and read back what was acknowledged; flags after -- go to `quorate bench mail`")
    run.add_argument("name", help="names the run in the report")
    run.add_argument("start", type=int, help="the Unix time at which the load starts, the same on all machines")
    stop = command("stop", "stop gateways, nodes and meters")
    stop.add_argument("--kill", action="store_true", help="use SIGKILL")
    stop.add_argument("--wipe", action="store_true", help="then delete this cluster's data")
    command("meter", "record what the machine and its nodes use; `start` runs this")
    merge = command("report", "merge the generators' parts and the meters' readings")
    merge.add_argument("folder", type=Path, help="holds the results of all machines, in any subfolders")
    merge.add_argument("names", nargs="*", help="the runs to report [all]")
    return top


def side_by_side(action, members):
    """Does the action for all members at once, since a node is not ready before the others have started."""
    with ThreadPoolExecutor(max(1, len(members))) as pool:
        list(pool.map(action, members))


def main(words):
    split = words.index("--") if "--" in words else len(words)
    options, flags = parser().parse_args(words[:split]), words[split + 1:]
    if options.command == "plan":
        return Plan.write(options, flags)
    plan = Plan(options)
    if options.command == "report":
        return report.print_runs(plan, options.folder, options.names)
    nodes = [node.Node(plan, member) for member in plan.local("server")]
    generators = [generator.Generator(plan, member) for member in plan.local("generator")]
    gateways = [] if plan.direct else [Gateway(plan, member) for member in plan.local("generator")]
    if not nodes and not generators:
        raise Failure("this machine has none of the addresses in the plan, so it did nothing")
    plan.results.mkdir(parents=True, exist_ok=True)

    def timed(stage, action, members):
        side_by_side(meter.timed(plan, stage, action), members)

    match options.command:
        case "start":
            meter.start(plan)
            timed("start", lambda one: one.start(options.set, options.memory_mib, options.cgroup), nodes)
            side_by_side(generator.Generator.wait_for_servers, generators)
            side_by_side(lambda one: one.start(flags), gateways)
        case "preload":
            timed("preload", lambda one: one.preload(flags), generators)
        case "rest":
            timed("rest", node.Node.rest, nodes)
        case "run":
            stage = f"{options.name}.{options.start}, with its read-back"
            timed(stage, lambda one: one.run(options.name, options.start, flags), generators)
        case "stop":
            side_by_side(lambda one: one.process.stop(options.kill), gateways)
            side_by_side(lambda one: one.stop(options.kill), nodes)
            meter.stop(plan)
            if options.wipe:
                plan.wipe()
        case "meter":
            meter.record(plan, nodes, gateways)


if __name__ == "__main__":
    try:
        main(sys.argv[1:])
    except (Failure, OSError, subprocess.CalledProcessError) as failure:
        sys.exit(f"fleet: {failure}")

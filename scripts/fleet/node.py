"""One node on a server."""

import contextlib
import os
import re
import subprocess
import time
from pathlib import Path

from plan import Failure
from process import Process

LONGEST_START_SECONDS = 300
LONGEST_REST_SECONDS = 300
# A node that uses less of a core than this has finished compacting.
CORES_AT_REST = 0.15


def own_cgroup():
    """The cgroup that accounts for this process's memory. Any limit on it also holds for a cgroup within it."""
    paths = dict(line.split(":", 2)[1:] for line in Path("/proc/self/cgroup").read_text().splitlines())
    return Path("/sys/fs/cgroup/memory" + paths["memory"] if "memory" in paths else "/sys/fs/cgroup" + paths[""])


class Node:
    def __init__(self, plan, member):
        self.plan, self.member, self.name = plan, member, member.name
        self.folder = plan.data / member.name
        self.config = plan.data / f"{member.name}.toml"
        self.log = plan.results / f"node-{plan.seed}-{member.name}.log"
        self.process = Process(plan.results / f"node-{plan.seed}-{member.name}.pid")
        self.cgroup_record = plan.results / f"node-{plan.seed}-{member.name}.cgroup"

    def start(self, settings, memory_mib, cgroup):
        """Starts the node unless it is running, and waits until it is ready."""
        began, is_new = time.monotonic(), not self.folder.exists()
        if not self.process.pid():
            self.write_config(settings, memory_mib)
            command = [self.plan.server, "node", "--config", self.config]
            command += [] if self.plan.token and "[tls]" in self.config.read_text() else ["--insecure"]
            if memory_mib:
                members = self.limit_memory(memory_mib, cgroup)
                command = ["sh", "-c", 'echo $$ >"$0" && exec "$@"', members, *command]
            began = time.monotonic()
            self.process.start(command, self.log)
        if is_new and self.member == self.plan.all("server")[0]:
            create = ["cluster", "create", "--config", self.config, "--wait", str(LONGEST_START_SECONDS)]
            subprocess.run([self.plan.server, *create], check=True)
        while self.plan.get(self.member, "/readyz") is None:
            if not self.process.pid() or time.monotonic() - began > LONGEST_START_SECONDS:
                raise Failure(f"{self.name} has not become ready. See {self.log}")
            time.sleep(0.05)
        print(f"{self.name} was ready after {time.monotonic() - began:.1f} s")

    def write_config(self, settings, memory_mib):
        """Copies the plan's configuration, with absolute paths and with the settings of this start."""
        chosen = {"cache_mib": memory_mib // 4} if memory_mib else {}
        chosen |= {key: value for key, _, value in (setting.partition("=") for setting in settings)}
        chosen["data"] = f'"{self.folder}"'
        text = (self.plan.folder / f"{self.name}.toml").read_text()
        text = re.sub(r"^data = .*\n", "", text, flags=re.MULTILINE)
        text = re.sub(r'"(certs/[^"]*|index\.yaml)"', lambda path: f'"{self.plan.folder / path[1]}"', text)
        self.plan.data.mkdir(parents=True, exist_ok=True)
        self.config.write_text("".join(f"{key} = {value}\n" for key, value in chosen.items()) + text)

    def limit_memory(self, mib, parent):
        """Makes a cgroup, and returns the file through which a process joins it."""
        group = (parent or own_cgroup()) / f"quorate-fleet-{self.plan.seed}-{self.name}"
        group.mkdir(exist_ok=True)
        self.cgroup_record.write_text(str(group))
        # These are the names in versions 1 and 2 of cgroups.
        limit = next((name for name in ("memory.limit_in_bytes", "memory.max") if (group / name).exists()), None)
        if not limit:
            raise Failure(f"{group} cannot limit memory, so {self.name} was not started. Name another with --cgroup")
        (group / limit).write_text(str(mib << 20))
        for no_swap in (group / "memory.swap.max", group / "memory.swappiness"):
            if no_swap.exists():
                no_swap.write_text("0")
        # Pages that an earlier start left in the kernel's cache would not count against the limit.
        for path in self.files():
            with open(path, "rb") as file:
                os.fsync(file.fileno())
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        return group / "cgroup.procs"

    def files(self):
        paths = (Path(folder, name) for folder, _, names in os.walk(self.folder) for name in names)
        return [path for path in paths if path.is_file()]

    def rest(self):
        began, interval = time.monotonic(), 3
        while time.monotonic() - began < LONGEST_REST_SECONDS:
            before = self.process.usage()
            time.sleep(interval)
            after = self.process.usage()
            if not before or not after:
                raise Failure(f"{self.name} is not running. See {self.log}")
            if after["cpu_seconds"] - before["cpu_seconds"] < CORES_AT_REST * interval:
                return print(f"{self.name} was at rest after {time.monotonic() - began:.0f} s")
        raise Failure(f"{self.name} is still busy after {LONGEST_REST_SECONDS} s")

    def stop(self, kill):
        self.process.stop(kill)
        with contextlib.suppress(FileNotFoundError):
            Path(self.cgroup_record.read_text()).rmdir()

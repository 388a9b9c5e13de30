"""One load generator, which plays a slice of one region's users."""

import os
import subprocess
import time

from gateway import Gateway
from node import LONGEST_START_SECONDS
from plan import Failure


class Generator:
    def __init__(self, plan, member):
        self.plan, self.member = plan, member
        # The first run after the preload is checked more strictly than later ones can be.
        self.has_run = plan.data / f"generator-{member.name}-has-run"
        # Without its users, a run would take every answer for a wrong one.
        self.has_preloaded = plan.data / f"generator-{member.name}-has-preloaded"

    def wait_for_servers(self):
        """Waits until the servers of this generator's region are ready."""
        give_up = time.monotonic() + LONGEST_START_SECONDS
        for server in self.plan.all("server"):
            while server.region == self.member.region and self.plan.get(server, "/readyz") is None:
                if time.monotonic() > give_up:
                    raise Failure(f"{server.name} at {server.endpoint} has not become ready")
                time.sleep(0.2)

    def preload(self, flags):
        if self.has_run.exists():
            raise Failure("a run has changed these users, so they cannot be preloaded again. Make a new plan")
        self.bench(f"preload.{self.plan.seed}.{self.member.name}", ["--stage", "preload", *flags])
        self.plan.data.mkdir(parents=True, exist_ok=True)
        self.has_preloaded.touch()

    def run(self, name, start, flags):
        if not self.has_preloaded.exists():
            raise Failure(f"the generator {self.member.name} has not finished a preload, so it sent no load")
        stage = "later-run" if self.has_run.exists() else "first-run"
        self.has_run.touch()
        stem = f"{name}.{self.plan.seed}.{start}.{self.member.name}"
        part = self.plan.results / f"{stem}.part"
        self.bench(stem, ["--stage", stage, "--start-at", str(start), "--part", part, *flags])

    def bench(self, stem, flags):
        plan, region = self.plan, self.member.region
        nodes = ",".join(f"{server.region}={server.endpoint}" for server in plan.all("server"))
        endpoints, token = (nodes, plan.token) if plan.direct else (Gateway(plan, self.member).endpoint, None)
        peers = sum(other.region == region for other in plan.all("generator"))
        command = [plan.quorate, "bench", "mail", "--endpoints", endpoints, "--seed", str(plan.seed), *plan.workload]
        command += ["--from", region, "--slice", f"{self.member.index}/{peers}", *flags]
        command += ["--ca", plan.authority] if token else []
        environment = os.environ | ({"QUORATE_TOKEN": token} if token else {})
        log = plan.results / f"{stem}.txt"
        with open(log, "w") as output:
            failed = subprocess.run(command, env=environment, stdout=output, stderr=output).returncode
        last_line = log.read_text().rstrip().rpartition("\n")[2]
        if failed:
            raise Failure(f"{stem}: {last_line}. See {log}")
        print(f"{stem}: {last_line}")

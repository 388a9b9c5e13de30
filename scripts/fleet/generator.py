"""One load generator, which plays a slice of one region's users."""

import os
import subprocess

from plan import Failure


class Generator:
    def __init__(self, plan, member):
        self.plan, self.member = plan, member
        # The first run after the preload is checked more strictly than later ones can be.
        self.has_run = plan.data / f"generator-{member.name}-has-run"

    def preload(self, flags):
        if self.has_run.exists():
            raise Failure("a run has changed these users, so they cannot be preloaded again. Make a new plan")
        self.bench(f"preload.{self.plan.seed}.{self.member.name}", ["--stage", "preload", *flags])

    def run(self, name, start, flags):
        stage = "later-run" if self.has_run.exists() else "first-run"
        self.plan.data.mkdir(parents=True, exist_ok=True)
        self.has_run.touch()
        stem = f"{name}.{self.plan.seed}.{start}.{self.member.name}"
        part = self.plan.results / f"{stem}.part"
        self.bench(stem, ["--stage", stage, "--start-at", str(start), "--part", part, *flags])

    def bench(self, stem, flags):
        plan, region = self.plan, self.member.region
        endpoints = ",".join(f"{server.region}={server.endpoint}" for server in plan.all("server"))
        peers = sum(other.region == region for other in plan.all("generator"))
        command = [plan.quorate, "bench", "mail", "--endpoints", endpoints, "--seed", str(plan.seed), *plan.workload]
        command += ["--from", region, "--slice", f"{self.member.index}/{peers}", *flags]
        command += ["--ca", plan.authority] if plan.token else []
        environment = os.environ | ({"QUORATE_TOKEN": plan.token} if plan.token else {})
        log = plan.results / f"{stem}.txt"
        with open(log, "w") as output:
            failed = subprocess.run(command, env=environment, stdout=output, stderr=output).returncode
        last_line = log.read_text().rstrip().rpartition("\n")[2]
        if failed:
            raise Failure(f"{stem}: {last_line}. See {log}")
        print(f"{stem}: {last_line}")

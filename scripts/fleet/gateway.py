"""The gateway beside one generator."""

import socket
import time
from pathlib import Path

from plan import Failure, Member, Plan
from process import Process

LONGEST_START_SECONDS = 30


class Gateway:
    def __init__(self, plan: Plan, generator: Member) -> None:
        self.plan, self.region, self.name = plan, generator.region, generator.name
        # One machine may play several generators.
        self.port: int = plan.gateway_port + plan.all("generator").index(generator)
        self.endpoint = f"127.0.0.1:{self.port}"
        self.log: Path = plan.results / f"gateway-{plan.seed}-{self.name}.log"
        self.process = Process(self.log.with_suffix(".pid"))

    def start(self, flags: list[str]) -> None:
        """Starts the gateway unless it is running, and waits until it listens."""
        plan = self.plan
        if not self.process.pid():
            nodes = ",".join(server.endpoint for server in plan.all("server") if server.index < 2)
            command = [plan.quorate, "gateway", "--nodes", nodes, "--region", self.region, "--listen", self.endpoint]
            command += ["--ca", plan.authority, "--token-file", plan.folder / "root.token"] if plan.token else []
            self.process.start(command + flags, self.log)
        give_up = time.monotonic() + LONGEST_START_SECONDS
        while not self.is_listening():
            if not self.process.pid() or time.monotonic() > give_up:
                raise Failure(f"the gateway of {self.name} has not started. See {self.log}")
            time.sleep(0.05)

    def is_listening(self) -> bool:
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", self.port)) == 0

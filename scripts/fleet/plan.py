"""What all machines must agree on: who plays which role, the binaries, the workload and the credentials."""

import json
import random
import shutil
import socket
import ssl
import subprocess
import urllib.request
from collections import Counter
from dataclasses import asdict, dataclass
from http.client import HTTPException
from pathlib import Path

INDEXES = Path(__file__).resolve().parents[2] / "crates/bench/index.yaml"
REGIONS = ["us-east", "us-central", "us-west", "eu-west", "eu-east"]


class Failure(Exception):
    """An error whose message is meant for the operator."""


@dataclass
class Member:
    """One line of the list of machines."""

    role: str
    region: str
    # HOST, or for a server HOST:PEER_PORT:CLIENT_PORT.
    address: str
    # Its place among the members of the same role and region, counting from 0.
    index: int

    @property
    def name(self):
        """For a server, this is the name that `quorate cluster init` gives its node."""
        return f"{self.region}-{self.index + 1}"

    @property
    def host(self):
        return self.address.split(":")[0]

    @property
    def endpoint(self):
        """A server's client address."""
        parts = self.address.split(":")
        return f"{self.host}:{parts[2] if len(parts) > 2 else 8081}"

    def is_local(self):
        """Whether this machine has the member's address."""
        try:
            socket.create_server((self.host, 0)).close()
        except OSError:
            return False
        return True


def read_members(path):
    members, counts = [], Counter()
    for number, line in enumerate(path.read_text().splitlines(), 1):
        match line.partition("#")[0].split():
            case []:
                pass
            case ["server" | "generator" as role, region, address]:
                members.append(Member(role, region, address, counts[role, region]))
                counts[role, region] += 1
            case _:
                raise Failure(f"line {number} of {path} must be `server` or `generator`, a region and an address")
    for member in members:
        if not counts["generator", member.region]:
            raise Failure(f"{path} has no generator in {member.region}, so nobody would create that region's users")
    if missing := set(REGIONS) - {member.region for member in members}:
        raise Failure(f"{path} lacks {', '.join(sorted(missing))}, and `mail` has users in all five regions")
    return members


class Plan:
    """A plan that has been written, together with this machine's folders."""

    def __init__(self, options):
        self.folder, self.results, self.data_root = options.plan, options.results, options.data
        saved = json.loads((self.folder / "plan.json").read_text())
        self.members = [Member(**member) for member in saved["members"]]
        self.quorate, self.server, self.seed = saved["quorate"], saved["server"], saved["seed"]
        self.workload = saved["workload"]
        self.direct, self.gateway_port = saved["direct"], saved["gateway_port"]
        # Several plans can keep their data side by side, so that two versions can take turns on the same machines.
        self.data = options.data / str(self.seed)
        token = self.folder / "root.token"
        self.token = token.read_text().strip() if token.exists() else None
        self.authority = self.folder / "certs/ca.pem"

    @staticmethod
    def write(options, init_flags):
        members = read_members(options.machines)
        quorate = str(Path(options.quorate).resolve())
        server = str(Path(options.server or quorate).resolve())
        founders = [f"{member.region}={member.address}" for member in members if member.role == "server"]
        init = [server, "cluster", "init", "--out", options.plan, "--indexes", INDEXES, *init_flags, *founders]
        subprocess.run(init, check=True, stdout=subprocess.DEVNULL)
        # The folder goes to every machine, and this key would admit new members.
        (options.plan / "certs/ca.key").unlink(missing_ok=True)
        saved = {
            "members": [asdict(member) for member in members],
            "quorate": quorate,
            "server": server,
            "direct": options.direct,
            "gateway_port": options.gateway_port,
            "seed": random.getrandbits(32),
            "workload": ["--users", str(options.users), "--mailboxes", options.mailboxes],
        }
        (options.plan / "plan.json").write_text(json.dumps(saved, indent=1))
        print(f"Copy {options.plan} to every machine. The seed is {saved['seed']}.")

    def all(self, role):
        return [member for member in self.members if member.role == role]

    def local(self, role):
        return [member for member in self.all(role) if member.is_local()]

    def get(self, server, path):
        """The body of a page on a server's client port, or None unless its node answers with success."""
        scheme, headers, handlers = "http", {}, [urllib.request.ProxyHandler({})]
        if self.token:
            scheme, headers = "https", {"Authorization": f"Bearer {self.token}"}
            handlers.append(urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=self.authority)))
        request = urllib.request.Request(f"{scheme}://{server.endpoint}{path}", headers=headers)
        try:
            with urllib.request.build_opener(*handlers).open(request, timeout=2) as answer:
                return answer.read().decode()
        except (OSError, HTTPException):
            return None

    def wipe(self):
        if self.data.exists():
            shutil.rmtree(self.data)

#!/usr/bin/env python3
"""Runs what the Helm chart describes, with Linux namespaces in place of pods. It needs `helm`, PyYAML and a build."""

import fcntl
import json
import os
import shlex
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

import yaml

ROOT = Path(__file__).resolve().parent.parent
REGIONS = ["us-east", "us-central", "us-west", "eu-west", "eu-east"]
HOSTS = {region: f"{region}-1.{region}.quorate.svc" for region in REGIONS}
# The pods share one network here, so each region has ports of its own.
PORTS = {region: (9081 + n, 8081 + n) for n, region in enumerate(REGIONS)}
VALUES = {1: ["counter.durable=true"]}


def run(*words):
    return subprocess.run(words, check=True, stdout=subprocess.PIPE, text=True).stdout


def render(region, kind, *values):
    peer, client = PORTS[region]
    values = [f"region={region},image=quorate,ports.peer={peer},ports.client={client}", *values]
    text = run("helm", "template", region, ROOT / "deploy/chart", *(f"--set={it}" for it in values))
    return next(it["spec"]["template"]["spec"] for it in yaml.safe_load_all(text) if it["kind"] == kind)


def start(pod, spec, container):
    """Claims and secrets are folders that last. An emptyDir and /dev/shm are new at each start."""
    secrets = {it["name"]: it["secret"]["secretName"] for it in spec["volumes"] if "secret" in it}
    empty = [it["name"] for it in spec["volumes"] if "emptyDir" in it]
    script = ["mount -t tmpfs none /dev/shm"]
    for mount in container["volumeMounts"]:
        name, path = mount["name"], mount["mountPath"]
        source = Path(tempfile.mkdtemp(dir=".") if name in empty else secrets.get(name, f"{name}-{pod}"))
        source.mkdir(exist_ok=True)
        script += [f"mkdir -p {path}", f"mount --bind {source} {path}"]
    script.append("exec " + shlex.join(container["command"]))
    env = {it["name"]: it.get("value", pod).replace("$(MEMORY_MIB)", "8192") for it in container.get("env", [])}
    command = ["unshare", "--mount", "sh", "-ec", "\n".join(script)]
    with open(f"{pod}.log", "a") as log:
        processes.append(subprocess.Popen(command, env=os.environ | env, stderr=log))
    return processes[-1]


def start_node(region, address, *values):
    addresses[region] = address
    Path("/etc/hosts").write_text("".join(f"{at} {HOSTS[it]}\n" for it, at in addresses.items()))
    spec = render(region, "StatefulSet", "settings=cache_mib = 16", *values)
    return start(f"{region}-1", spec, spec["containers"][0])


def until(what, url, body=None):
    request = urllib.request.Request(url, body and json.dumps(body).encode(), {"Content-Type": "application/json"})
    for _ in range(150):
        try:
            return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=10).read()
        except OSError:
            time.sleep(0.2)
    sys.exit(f"{what}: {url} does not succeed\n{Path('us-east-1.log').read_text()}")


def main():
    run("quorate", "cluster", "init", "--shards=8", *(f"{it}={HOSTS[it]}:{p}:{c}" for it, (p, c) in PORTS.items()))
    files = Path("quorate-cluster")
    for region in [*REGIONS, "app"]:
        Path(region).mkdir()
        for file in [*files.glob(f"{region}-*"), *files.glob(f"certs/{region}-*"), files / "certs/ca.pem"]:
            shutil.copy(file, region)
    shutil.copy(files / "root.token", "app/token")
    nodes = [start_node(region, f"127.0.1.{n + 1}", *VALUES.get(n, [])) for n, region in enumerate(REGIONS)]
    until("the liveness probe", "http://127.0.0.1:8081/livez")
    in_pod = ["nsenter", "--mount", f"--target={nodes[0].pid}", "quorate"]
    run(*in_pod, "cluster", "create", "--config", "/run/quorate/node.toml")

    known = ",".join(f"{HOSTS[it]}:{PORTS[it][1]}" for it in REGIONS)
    spec = render("us-east", "Deployment", "application.image=app,application.secret=app,application.gateway.port=8079", f"application.nodes={{{known}}}")
    start("app", spec, spec["initContainers"][0])
    api = f"http://{spec['containers'][0]['env'][0]['value']}/v1/projects/mail"
    keys = [{"path": [{"kind": "User", "name": name}]} for name in ["ada", "bob"]]
    until("a commit", f"{api}:commit", {"mode": "NON_TRANSACTIONAL", "mutations": [{"upsert": {"key": keys[0]}}]})
    run(*spec["initContainers"][0]["startupProbe"]["exec"]["command"])
    for _, client in PORTS.values():
        until("the readiness probe", f"http://127.0.0.1:{client}/readyz")

    spec = render("us-east", "StatefulSet", "serviceAccountName=backup", "env[0].name=AWS_REGION", "env[0].value=eu")
    assert spec["serviceAccountName"] == "backup" and {"name": "AWS_REGION", "value": "eu"} in spec["containers"][0]["env"]
    # The pods are running when their secrets get the backup's key.
    for region in REGIONS:
        Path(region, "backup.key").write_text("a key that is long enough")
    admin = ["--endpoint", f"{HOSTS['us-east']}:8081", "--ca", "app/ca.pem", "--token", Path("app/token").read_text().strip()]
    run("quorate", "backup", "start", "--to", f"file://{Path.cwd()}/backup", "--key-file", "us-east/backup.key", *admin)
    run("quorate", "backup", "stop", *admin)

    for dark in nodes[3:]:
        dark.kill()
    # The first pod has the default values, and is deleted in order. The second has a durable counter.
    for n, (pod, how) in enumerate([(0, signal.SIGTERM), (1, signal.SIGKILL), (1, signal.SIGTERM)]):
        spec = render(REGIONS[pod], "StatefulSet")
        if how == signal.SIGTERM:
            # The node is process 1 only in a real pod.
            *shell, hook = spec["containers"][0]["lifecycle"]["preStop"]["exec"]["command"]
            run(*shell, f"{hook.removesuffix(' 1')} {nodes[pod].pid}")
        nodes[pod].send_signal(how)
        nodes[pod].wait(spec["terminationGracePeriodSeconds"])
        nodes[pod] = start_node(REGIONS[pod], f"127.0.2.{n + 1}", *VALUES.get(pod, []))
        until("a new pod beside two dark regions", f"http://127.0.0.1:{8081 + pod}/readyz")
        until("a commit", f"{api}:commit", {"mode": "NON_TRANSACTIONAL", "mutations": [{"upsert": {"key": keys[1]}}]})
        assert len(json.loads(until("a read", f"{api}:lookup", {"keys": keys}))["found"]) == 2
    print("A new pod, with a new address and an empty /dev/shm, serves beside two dark regions.")


if "IN_NAMESPACES" not in os.environ:
    variables = {"IN_NAMESPACES": "1", "PATH": f"{ROOT}/target/release:{os.environ['PATH']}"}
    os.execvpe("unshare", ["unshare", "-rnm", sys.executable, __file__], os.environ | variables)
fcntl.ioctl(socket.socket(), 0x8914, struct.pack("16sH22x", b"lo", 1))  # ip link set lo up
for folder in ["/etc", "/run", "/var/lib"]:
    run("mount", "-t", "tmpfs", "none", folder)
processes, addresses = [], {}
with tempfile.TemporaryDirectory() as scratch:
    os.chdir(scratch)
    try:
        main()
    finally:
        for process in processes:
            process.kill()
            process.wait()

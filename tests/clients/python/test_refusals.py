"""By default, whatever could apply a commit twice after one crash is refused, and the error says what to do."""

import os
import subprocess

import pytest
from test_kills import PROGRAMS

NODE = os.environ["DATASTORE_EMULATOR_HOST"]


@pytest.mark.parametrize("library", PROGRAMS)
def test_a_node_takes_a_librarys_put_only_if_that_never_repeats_it(library):
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    with subprocess.Popen([*PROGRAMS[library], library], text=True, **pipes) as program:
        first = program.stdout.readline()
        rest, errors = program.communicate()
    if library in ("python", "node"):
        assert first and program.returncode == 0, errors
    else:
        assert not first + rest and "must write through a gateway" in errors, errors


@pytest.mark.parametrize(
    "script, is_refused",
    [('exec "$@"', True), ('"$@"; exit', True), ('exec "$@" --list list', False), ('sleep 60 & "$@"; exit', True)],
)
def test_a_gateway_needs_a_list_that_outlives_it_if_its_container_is_new(script, is_refused, tmp_path):
    container = ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc", "sh", "-c"]
    gateway = [os.environ["QUORATE"], "gateway", "--nodes", NODE, "--listen", "127.0.0.1:0"]
    command = [*container, f"mount -t tmpfs none /dev/shm; {script}", "sh", *gateway]
    with subprocess.Popen(command, cwd=tmp_path, stderr=subprocess.PIPE, text=True) as process:
        said = process.stderr.readline()
        process.kill()
    assert ("--list" if is_refused else "serving") in said

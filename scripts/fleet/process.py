"""Programs that keep running after the command that started them has returned."""

import os
import signal
import subprocess
import time
from pathlib import Path


class Process:
    """A background process, which later commands find through a file that holds its id."""

    def __init__(self, pid_file):
        self.pid_file = pid_file

    def start(self, command, log):
        self.pid_file.parent.mkdir(parents=True, exist_ok=True)
        with open(log, "a") as output:
            child = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=output, stderr=output, start_new_session=True
            )
        # The start time tells the process from a later one that has been given the same id.
        self.pid_file.write_text(f"{child.pid} {stat(child.pid)[22]}")

    def pid(self):
        """The process's id, or None if it is not running."""
        try:
            pid, started = self.pid_file.read_text().split()
            fields = stat(pid)
        except (OSError, ValueError):
            return None
        # A process shows as a zombie as soon as its first thread has ended.
        has_ended = fields[3] == "Z" and fields[20] == "1"
        return int(pid) if fields[22] == started and not has_ended else None

    def stop(self, kill=False):
        if pid := self.pid():
            os.kill(pid, signal.SIGKILL if kill else signal.SIGTERM)
        while self.pid():
            time.sleep(0.02)

    def usage(self):
        """The process's counters, or None if it is not running."""
        try:
            pid = self.pid()
            fields = stat(pid)
            io = dict(line.split(": ") for line in Path(f"/proc/{pid}/io").read_text().splitlines())
        except OSError:
            return None
        return {
            "pid": pid,
            "cpu_seconds": (int(fields[14]) + int(fields[15])) / os.sysconf("SC_CLK_TCK"),
            "resident_bytes": int(fields[24]) * os.sysconf("SC_PAGE_SIZE"),
            "read_bytes": int(io["read_bytes"]),
            "written_bytes": int(io["write_bytes"]),
        }


def stat(pid):
    """The fields of /proc/PID/stat, numbered as in proc_pid_stat(5)."""
    return dict(enumerate(Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split(), 3))

"""Starts a demo or a single node for the scripts that measure."""

import os
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

QUORATE = os.environ.get("QUORATE", str(Path(__file__).resolve().parent.parent / "target/release/quorate"))


@contextmanager
def running(*words: str, binary: str = QUORATE) -> Iterator[None]:
    with subprocess.Popen([binary, *words], stdout=subprocess.PIPE, text=True) as server:
        try:
            if not any(line.startswith("Quorate is ready") for line in server.stdout or []):
                raise SystemExit(f"quorate {words[0]} has failed")
            yield
        finally:
            server.terminate()

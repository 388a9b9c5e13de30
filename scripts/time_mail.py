#!/usr/bin/env python3
"""Times small mail, a message of 25 MB and a folder of 10,000 at a running `make mail`, and empties its user's inbox.

    scripts/time_mail.py demo-data/mail.json [small] [large] [folder]
"""

import base64
import imaplib
import json
import os
import smtplib
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

SETTINGS = json.loads(Path(sys.argv[1]).read_text())
USER, SERVERS = SETTINGS["user"], SETTINGS["servers"]


@contextmanager
def timed(what: str, times: int = 1) -> Iterator[None]:
    began = time.monotonic()
    yield
    print(f"{(time.monotonic() - began) * 1000 / times:9.1f} ms  {what}", flush=True)


def letter(size: int) -> bytes:
    return b"Subject: Timing\r\n\r\n" + base64.encodebytes(os.urandom(size * 57 // 78)).replace(b"\n", b"\r\n")


def send(region: int, letters: list[bytes]) -> None:
    with smtplib.SMTP(SERVERS[region % len(SERVERS)]["smtp"], local_hostname="localhost") as smtp:
        for text in letters:
            smtp.sendmail(USER, USER, text)


def login(region: int) -> imaplib.IMAP4:
    host, port = SERVERS[region % len(SERVERS)]["imap"].split(":")
    imap = imaplib.IMAP4(host, int(port))
    imap.login(USER, SETTINGS["password"])
    return imap


def ok(response: tuple[str, Any]) -> Any:
    assert response[0] == "OK", response
    return response[1]


def small(imap: imaplib.IMAP4) -> None:
    letters = [letter(2000) for _ in range(20)]
    with timed("SMTP, 2 kB", len(letters)):
        send(0, letters)
    with timed("NOOP that numbers them"):
        ok(imap.noop())
    with timed("FETCH, 2 kB", len(letters)):
        for number, text in enumerate(letters, 1):
            assert ok(imap.fetch(str(number), "BODY.PEEK[]"))[0][1].endswith(text)
    with timed("APPEND, 2 kB", len(letters)):
        for text in letters:
            ok(imap.append("INBOX", r"(\Deleted)", imaplib.Time2Internaldate(time.time()), text))
    with timed("EXPUNGE of those"):
        ok(imap.expunge())


def large(imap: imaplib.IMAP4) -> None:
    text = letter(25_000_000)
    with timed("SMTP, 25 MB"):
        send(0, [text])
    ok(imap.noop())
    with timed("FETCH, 25 MB"):
        assert ok(imap.fetch("1", "BODY.PEEK[]"))[0][1].endswith(text)


def folder(imap: imaplib.IMAP4) -> None:
    with timed("SMTP, 10,000 on 100 connections to all regions"), ThreadPoolExecutor(100) as pool:
        list(pool.map(lambda n: send(n, [letter(2000) for _ in range(100)]), range(100)))
    for what in "SELECT that numbers them", "SELECT":
        with timed(what):
            assert ok(imap.select()) == [b"10000"]
    for items in "FLAGS", "ENVELOPE", "BODY.PEEK[]":
        with timed(f"FETCH 1:* {items}"):
            assert len([it for it in ok(imap.fetch("1:*", items)) if it != b")"]) == 10_000
    with timed("FETCH of each by itself, as mbsync does"):
        for number in range(1, 10_001):
            ok(imap.fetch(str(number), "BODY.PEEK[]"))
    for criteria in "UNSEEN", "TEXT timing":
        with timed(f"SEARCH {criteria}"):
            assert len(ok(imap.search(None, criteria))[0].split()) == 10_000
    ok(imap.create("Timing"))
    with timed("COPY 1:*"):
        ok(imap.copy("1:*", "Timing"))
    with timed("DELETE of the copy"):
        ok(imap.delete("Timing"))
    with timed("STORE 1:*"):
        ok(imap.store("1:*", "+FLAGS.SILENT", r"(\Deleted)"))
    with timed("EXPUNGE"):
        assert len(ok(imap.expunge())) == 10_000


for part in small, large, folder:
    if part.__name__ in sys.argv[2:] or not sys.argv[2:]:
        with login(0) as session:
            ok(session.select())
            ok(session.store("1:*", "+FLAGS.SILENT", r"(\Deleted)"))
            ok(session.expunge())
            part(session)

#!/usr/bin/env python3
"""Fails if a page of the manual links to a file or a heading that does not exist."""

import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent


def prose(page: Path) -> str:
    return re.sub(r"^ *```.*?^ *```", "", page.read_text(), flags=re.MULTILINE | re.DOTALL)


def anchors(page: Path) -> set[str]:
    """As GitHub makes them."""
    headings = re.findall(r"^#+ (.*)", prose(page), re.MULTILINE)
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def dead_links(page: Path) -> Iterator[str]:
    for path, anchor in re.findall(r"\]\(([^):#\s]*)(?:#([^)\s]+))?\)", prose(page)):
        target = page.parent / path if path else page
        if not target.exists() or (anchor and anchor not in anchors(target)):
            yield f"{page.relative_to(ROOT)} links to {path}#{anchor}".removesuffix("#")


def main() -> None:
    # The journal describes the project as it was.
    pages = subprocess.check_output(["git", "ls-files", "*.md", ":!journal"], cwd=ROOT, text=True).splitlines()
    sys.exit("\n".join(link for page in pages for link in dead_links(ROOT / page)) or None)


if __name__ == "__main__":
    main()

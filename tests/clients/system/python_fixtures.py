# Appended to the conftest.py of the Python package's own system tests.

from fnmatch import fnmatch
from pathlib import Path

from .utils import populate_datastore


@pytest.fixture(scope="session")
def timestamp_keys(query_client):
    """The suite expects that its own script has made these beforehand."""
    populate_datastore.add_timestamp_keys(query_client)


def pytest_collection_modifyitems(items):
    """A listed test must fail, so that the list cannot go stale."""
    for line in Path(__file__).with_name("exceptions.txt").read_text().splitlines():
        pattern, _, reason = line.partition("#")
        for item in items:
            if fnmatch(item.originalname, pattern.strip()):
                item.add_marker(pytest.mark.xfail(reason=reason.strip(), strict=True))
    for item in items:
        if item.originalname.endswith("timestamp_keys"):
            item.fixturenames.append("timestamp_keys")

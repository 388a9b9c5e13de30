# Appended to the conftest.py of the Python package's own system tests.

from fnmatch import fnmatch
from pathlib import Path

from .utils import populate_datastore


@pytest.fixture(scope="session", autouse=True)
def standing_entities():
    """The suite expects that its own script has been run once in its project."""
    client = datastore.Client(_helpers.EMULATOR_DATASET, database=_helpers.TEST_DATABASE, _http=requests.Session())
    populate_datastore.add_uid_keys(client)
    populate_datastore.add_timestamp_keys(client)


def pytest_collection_modifyitems(items):
    """A listed test must fail, so that the list cannot go stale."""
    for line in Path(__file__).with_name("exceptions.txt").read_text().splitlines():
        pattern, _, reason = line.partition("#")
        for item in items:
            if fnmatch(item.originalname, pattern.strip()):
                item.add_marker(pytest.mark.xfail(reason=reason.strip(), strict=True))

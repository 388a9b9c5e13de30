"""Runs transactions through a gateway. This is all that knows of Quorate."""

import os
import random
import time

from google.api_core import exceptions
from google.cloud import datastore

ATTEMPTS = 50


class Store:
    def __init__(self, gateway: str, project: str = "demo") -> None:
        os.environ["DATASTORE_EMULATOR_HOST"] = gateway
        self.client = datastore.Client(project=project)

    def transact(self, work, read_only=False):
        """Returns `work(client)`, run in a transaction.

        After UNAVAILABLE a commit may have succeeded, and the Python client cannot send the same
        one again. So `work` must notice when it has been done already.
        """
        for attempt in range(1, ATTEMPTS + 1):
            try:
                with self.client.transaction(read_only=read_only):
                    return work(self.client)
            except (exceptions.Aborted, exceptions.ServiceUnavailable):
                time.sleep(random.uniform(0, 0.05 * attempt))
        raise TimeoutError(f"the transaction failed {ATTEMPTS} times")

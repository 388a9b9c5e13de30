"""Runs transactions in the nearest region that works. This is all that knows of Quorate."""

import os
import random
import time

from google.api_core import exceptions
from google.cloud import datastore

ATTEMPTS = 50


class Store:
    def __init__(self, endpoints, project="demo"):
        """`endpoints` are nodes of several regions, nearest first."""
        self.clients = []
        for endpoint in endpoints:
            os.environ["DATASTORE_EMULATOR_HOST"] = endpoint
            self.clients.append(datastore.Client(project=project))

    def transact(self, work, read_only=False):
        """Returns `work(client)`, run in a transaction.

        After UNAVAILABLE a commit may have succeeded, and the Python client cannot send the same
        one again. So `work` must notice when it has been done already.
        """
        for attempt in range(1, ATTEMPTS + 1):
            client = self.clients[0]
            try:
                with client.transaction(read_only=read_only):
                    return work(client)
            except exceptions.Aborted:
                time.sleep(random.uniform(0, 0.05 * attempt))
            except (exceptions.ServiceUnavailable, exceptions.DeadlineExceeded, exceptions.RetryError):
                self.clients.append(self.clients.pop(0))
        raise TimeoutError(f"the transaction failed {ATTEMPTS} times")

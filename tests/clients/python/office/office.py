"""One colleague in each region of a demo sends mail, reads it, syncs a phone and books a room.

At the end it checks that nothing was lost, counted twice or booked twice.
"""

import argparse
import json
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from mail import Calendar, Mailbox
from store import Store


class Colleague:
    def __init__(self, office, region, gateway):
        self.name, self.store = f"{office}-{region}", Store(gateway)
        self.mailbox, self.room = Mailbox(self.store, self.name), Calendar(self.store, office)
        self.phone, self.synced, self.hours = {}, 0, []

    def work(self, neighbour, rounds):
        for hour in range(rounds):
            number = Mailbox(self.store, neighbour.name).deliver(f"{hour}@{self.name}", "Lunch?", "At noon.")
            self.sync()
            for message in self.unread()[:1]:
                self.mailbox.mark_read(message.key.name)
            if self.room.book(hour, self.name):
                self.hours.append(hour)
            print(f"{self.name} sent message {number}, and has booked the hours {self.hours}", flush=True)

    def sync(self):
        user, changed = self.mailbox.changes_since(self.synced)
        self.phone.update((message["number"], message) for message in changed)
        self.synced = user["change"]
        assert sorted(self.phone) == list(range(1, user["messages"] + 1))
        assert len(self.unread()) == user["unread"]

    def unread(self):
        return [message for message in self.phone.values() if message["unread"]]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, default="demo-data", help="the demo's folder")
    parser.add_argument("--rounds", type=int, default=20)
    arguments = parser.parse_args()

    gateways = json.loads((arguments.dir / "cluster.json").read_text())["gateways"]
    if not gateways:
        parser.error("the demo has no gateways. Start it with `make demo`, or with --gateways")
    office = uuid.uuid4().hex[:6]
    staff = [Colleague(office, gateway["region"], gateway["endpoint"]) for gateway in gateways]
    with ThreadPoolExecutor(len(staff)) as pool:
        list(pool.map(lambda n: staff[n].work(staff[n - 1], arguments.rounds), range(len(staff))))

    for colleague in staff:
        colleague.sync()
        assert len(colleague.phone) == arguments.rounds
    booked = sorted((event["start"], event["who"]) for event in staff[0].room.events())
    assert booked == sorted((hour, colleague.name) for colleague in staff for hour in colleague.hours)
    assert [hour for hour, _ in booked] == list(range(arguments.rounds))
    print("Every message arrived once, every count is right, and no hour was booked twice.")


if __name__ == "__main__":
    main()

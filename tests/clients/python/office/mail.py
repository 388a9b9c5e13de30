"""Mailboxes and shared calendars. Each is one entity group, so each has transactions of its own."""

from google.cloud import datastore
from google.cloud.datastore.query import PropertyFilter


def entity(key, **properties):
    made = datastore.Entity(key, exclude_from_indexes=["body"])
    made.update(properties)
    return made


class Mailbox:
    """A `User` counts messages, unread messages and changes. Its `Message`s are its children."""

    def __init__(self, store, name):
        self.store, self.name = store, name

    def deliver(self, message_id, subject, body):
        """Returns the message's number. Delivering it again changes nothing."""

        def work(client):
            user, message = self._load(client, message_id)
            if message is None:
                user["messages"] += 1
                user["unread"] += 1
                key = client.key("Message", message_id, parent=user.key)
                message = entity(key, number=user["messages"], subject=subject, body=body, unread=True)
                self._save(client, user, message)
            return message["number"]

        return self.store.transact(work)

    def mark_read(self, message_id):
        def work(client):
            user, message = self._load(client, message_id)
            if message["unread"]:
                message["unread"] = False
                user["unread"] -= 1
                self._save(client, user, message)

        self.store.transact(work)

    def changes_since(self, change):
        """The user and the messages changed after `change`, as of one moment: what a device syncs."""

        def work(client):
            user = self._user(client)
            query = client.query(kind="Message", ancestor=user.key, order=["change"])
            query.add_filter(filter=PropertyFilter("change", ">", change))
            return user, list(query.fetch())

        return self.store.transact(work, read_only=True)

    def _user(self, client):
        key = client.key("User", self.name)
        return client.get(key) or entity(key, messages=0, unread=0, change=0)

    def _load(self, client, message_id):
        user = self._user(client)
        return user, client.get(client.key("Message", message_id, parent=user.key))

    def _save(self, client, user, message):
        user["change"] = message["change"] = user["change"] + 1
        client.put_multi([user, message])


class Calendar:
    """Many people book hours in it. Bookings conflict only if they are for the same hour."""

    def __init__(self, store, name):
        self.store, self.name = store, name

    def book(self, hour, who):
        """Returns whether `who` has that hour."""

        def work(client):
            query = self._events(client).add_filter(filter=PropertyFilter("start", "=", hour))
            for event in query.fetch():
                return event["who"] == who
            client.put(entity(client.key("Event", parent=query.ancestor), start=hour, who=who))
            return True

        return self.store.transact(work)

    def events(self):
        return self.store.transact(lambda client: list(self._events(client).fetch()), read_only=True)

    def _events(self, client):
        return client.query(kind="Event", ancestor=client.key("Calendar", self.name))

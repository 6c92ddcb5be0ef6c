"""A feed of changed documents."""

from collections.abc import Iterator
from dataclasses import dataclass
from datetime import timedelta

from ._json import Json, encode
from ._request import Request
from ._transport import Transport

_LONG_POLL = timedelta(seconds=20)


@dataclass(frozen=True)
class Change:
    """`doc` is None if the document is deleted."""

    table: str
    table_id: str
    key: str
    version: str
    doc: Json | None


@dataclass(frozen=True)
class Changes:
    """`caught_up` says that nothing is left of the writes that this site acknowledged before the call."""

    changes: list[Change]
    ack: str
    caught_up: bool


class Feed:
    """Every changed key comes at least once, in no order, so keep the greatest version."""

    def __init__(self, transport: Transport, name: str, segment: int, segments: int) -> None:
        self._transport = transport
        self._name = name
        self._share = {"segment": segment, "segments": segments}

    def create(self, table_prefix: str) -> None:
        """It covers the writes from now on to all tables whose names begin so. It is harmless to repeat."""
        # With the name's generation, a late try does not bring back a feed that has been deleted.
        query = {
            "generation": self._transport.json(Request("GET", ["feeds"], {"generationOf": self._name}))["generation"]
        }
        body = encode({"tablePrefix": table_prefix})
        self._transport.call(Request("PUT", ["feeds", self._name], query, body, changes_something=True))

    def delete(self) -> None:
        """Deletes the feed, whether or not it exists."""
        # With the feed's id, a late try spares one that was made anew.
        ids = {it["name"]: it["id"] for it in self._transport.json(Request("GET", ["feeds"]))["feeds"]}
        query = {"id": ids.get(self._name, "none")}
        self._transport.call(Request("DELETE", ["feeds", self._name], query, changes_something=True))

    def changes(self, *, wait: timedelta = _LONG_POLL, limit: int = 1000) -> Changes:
        """Some changes that are not acknowledged. It waits for the first one for up to 30 seconds."""
        query = {**self._share, "limit": limit}
        page = self._transport.json(Request("GET", ["feeds", self._name, "changes"], query, wait=wait))
        changes = [
            Change(it["table"], it["tableId"], it["key"], it["version"], it.get("doc")) for it in page["changes"]
        ]
        return Changes(changes, page["ack"], page["caughtUp"])

    def acknowledge(self, dealt_with: Changes) -> None:
        body = encode({"ack": dealt_with.ack})
        self._transport.call(Request("POST", ["feeds", self._name, "acks"], body=body, changes_something=True))

    def follow(self, *, until_caught_up: bool = False) -> Iterator[Change]:
        """Gives change after change. A page is acknowledged only once the loop has dealt with all of it."""
        while True:
            page = self.changes(wait=timedelta() if until_caught_up else _LONG_POLL)
            yield from page.changes
            self.acknowledge(page)
            if until_caught_up and page.caught_up:
                return

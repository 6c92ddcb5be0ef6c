"""The documents of one table."""

from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass
from datetime import timedelta
from typing import Literal

from ._errors import Refused, needs_a_new_reservation
from ._json import Json
from ._op import Op, digest, refuses_digests
from ._request import Request, spell
from ._transport import Transport, back_off


@dataclass(frozen=True)
class Document:
    """Versions of one key compare as plain strings, and the greater wins."""

    key: str
    version: str
    doc: Json


@dataclass(frozen=True)
class Page:
    """It may be short or empty. Only the last has no cursor."""

    docs: list[Document]
    cursor: str | None


class Listing:
    """Documents that are fetched a page at a time. Iterate over it, or follow its cursors with `page`."""

    def __init__(self, transport: Transport, table: str, query: Mapping[str, str | int | None]) -> None:
        self._transport = transport
        self._table = table
        self._query = query

    def page(self, cursor: str | None = None) -> Page:
        page = self._transport.json(Request("GET", ["tables", self._table, "docs"], {**self._query, "cursor": cursor}))
        return Page([Document(it["key"], it["version"], it["doc"]) for it in page["docs"]], page["cursor"])

    def __iter__(self) -> Iterator[Document]:
        page = self.page()
        yield from page.docs
        while page.cursor is not None:
            page = self.page(page.cursor)
            yield from page.docs


class Documents:
    """Every write gives its version. `if_match` is a version, or "*" for any."""

    def __init__(self, transport: Transport, table: str, table_id: str | None) -> None:
        self._transport = transport
        self._table = table
        self._table_id = table_id

    def get(self, key: str, *, at_least: str | None = None, wait: timedelta | None = None) -> Document | None:
        """With `at_least`, it waits until this site has that version, or raises Unanswered with the code "not-yet"."""
        query = {"tableId": self._table_id, "atLeast": at_least}
        try:
            answer = self._transport.call(Request("GET", self._path("docs"), query, wait=wait, key=_checked(key)))
        except Refused as refusal:
            if refusal.code == "document-not-found":
                return None
            raise
        return Document(key, answer.headers["ETag"].removeprefix("W/").strip('"'), answer.json)

    def put(
        self, key: str, doc: Json, *, if_match: str | None = None, if_absent: bool = False, ttl: timedelta | None = None
    ) -> str:
        return self._write(Op.put(self._table, key, doc, if_match=if_match, if_absent=if_absent, ttl=ttl))

    def patch(self, key: str, patch: Json, *, if_match: str | None = None) -> str:
        """Merges an object into the document (RFC 7396). It is refused if there is no document."""
        return self._write(Op.patch(self._table, key, patch, if_match=if_match))

    def delete(self, key: str, *, if_match: str | None = None) -> str:
        return self._write(Op.delete(self._table, key, if_match=if_match))

    def update(
        self, key: str, change: Callable[[Json | None], Json], *, ttl: timedelta | None = None, rounds: int = 32
    ) -> Document:
        """Puts what `change` makes of the document, or of None, unless somebody wrote it meanwhile.

        Then it begins again, and after so many `rounds` it is refused as "condition-failed". It never begins again
        after a put that went unanswered, which could apply the change twice.
        """
        made = 1
        while True:
            old = self.get(key)
            doc = change(old.doc if old else None)
            try:
                version = self.put(key, doc, if_match=old.version if old else None, if_absent=not old, ttl=ttl)
                return Document(key, version, doc)
            except Refused as refusal:
                if refusal.code != "condition-failed" or made >= rounds:
                    raise
            back_off(made)
            made += 1

    def scan(self, *, segment: int = 0, segments: int = 1, page_size: int = 1000) -> Listing:
        """Every document of the table, or of one of several segments, in no useful order."""
        return self._listing({"segment": segment, "segments": segments, "limit": page_size})

    def list(
        self, prefix: str, *, order: Literal["asc", "desc"] = "asc", after: str | None = None, page_size: int = 1000
    ) -> Listing:
        """The documents whose keys begin so, by their UTF-8 bytes. The prefix must contain the table's separator."""
        return self._listing({"prefix": prefix, "order": order, "after": after, "limit": page_size})

    def _listing(self, query: Mapping[str, str | int | None]) -> Listing:
        return Listing(self._transport, self._table, {"tableId": self._table_id, **query})

    def _write(self, op: Op) -> str:
        for _ in range(self._transport.attempts - 1):
            try:
                return self._reserve_and_write(op)
            except Refused as refusal:
                if not needs_a_new_reservation(refusal):
                    raise
        return self._reserve_and_write(op)

    def _reserve_and_write(self, op: Op) -> str:
        """All tries carry one reservation. Without it, a try that was given up could undo the caller's next write."""
        headers = {"If-None-Match": "*"} if op.if_absent else {}
        if op.if_match is not None:
            headers["If-Match"] = "*" if op.if_match == "*" else f'"{op.if_match}"'
        try:
            reservation = self._reserve(op.key, digest(op))
        except Refused as refusal:
            if not refuses_digests(refusal):
                raise
            reservation = self._reserve(op.key, None)
        query = {"tableId": self._table_id, "ttl": spell(op.ttl), "reservation": reservation}
        path = self._path("docs")
        write = Request(op.kind.upper(), path, query, op.body, headers, changes_something=True, key=op.key)
        return str(self._transport.json(write)["version"])

    def _reserve(self, key: str, bound_to: str | None) -> str:
        query = {"tableId": self._table_id, "digest": bound_to}
        request = Request("POST", self._path("reservations"), query, key=_checked(key))
        return str(self._transport.json(request)["reservation"])

    def _path(self, part: str) -> tuple[str, ...]:
        return "tables", self._table, part


def _checked(key: str) -> str:
    """Without a key, the same path would list the table."""
    if not isinstance(key, str):
        raise TypeError(f"a key must be a str, not {type(key).__name__}")
    return key

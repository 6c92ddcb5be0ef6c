"""One read or write of a document."""

import hashlib
from dataclasses import dataclass, replace
from datetime import timedelta
from typing import Literal

from ._errors import Refused
from ._json import Json, encode
from ._request import milliseconds


@dataclass(frozen=True)
class Op:
    """One step of a batch. Make it with one of the static methods, whose options are those of `Documents`."""

    kind: Literal["get", "put", "patch", "delete", "backfill"]
    table: str
    key: str
    body: bytes | None = None
    if_match: str | None = None
    if_absent: bool = False
    ttl: timedelta | None = None
    table_id: str | None = None

    @staticmethod
    def get(table: str, key: str) -> "Op":
        return Op("get", table, key)

    @staticmethod
    def put(
        table: str,
        key: str,
        doc: Json,
        *,
        if_match: str | None = None,
        if_absent: bool = False,
        ttl: timedelta | None = None,
    ) -> "Op":
        return Op("put", table, key, encode(doc), if_match, if_absent, ttl)

    @staticmethod
    def patch(table: str, key: str, patch: Json, *, if_match: str | None = None) -> "Op":
        return Op("patch", table, key, encode(patch), if_match)

    @staticmethod
    def delete(table: str, key: str, *, if_match: str | None = None) -> "Op":
        return Op("delete", table, key, None, if_match)

    @staticmethod
    def backfill(table: str, key: str, doc: Json) -> "Op":
        """Stores a document unless its key has one or a deletion, and loses to every other write, whenever that is."""
        return Op("backfill", table, key, encode(doc))

    def only_in(self, table_id: str | None) -> "Op":
        """The same op, for the table with this id and no later one of its name."""
        return replace(self, table_id=table_id)


def digest(write: Op) -> str:
    """Binds a reservation to this write, so that the server refuses it for any other."""
    ttl = "-" if write.ttl is None else milliseconds(write.ttl)
    line = f"{write.kind} {write.if_match or '-'} {'*' if write.if_absent else '-'} {ttl}\n"
    return hashlib.sha256(line.encode() + (write.body or b"")).hexdigest()


def refuses_digests(answer: object) -> bool:
    """A cluster takes no digests until its upgrade from release 0.6.0 has ended, whose own servers answer 400."""
    return isinstance(answer, Refused) and (answer.status == 400 or answer.code == "format-level-too-low")

"""What to send, to whichever server."""

import hashlib
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from datetime import timedelta
from urllib.parse import quote


@dataclass(frozen=True)
class Request:
    """A parameter that is None is left out. The server may hold its answer back for as long as `wait`.

    A `key` ends the path.
    """

    method: str
    path: Sequence[str]
    query: Mapping[str, str | int | None] = field(default_factory=dict)
    body: bytes | None = None
    headers: Mapping[str, str] = field(default_factory=dict)
    changes_something: bool = False
    wait: timedelta | None = None
    key: str | None = None

    @property
    def key_headers(self) -> dict[str, str]:
        """With these, the server refuses a path that a proxy has tidied."""
        return {} if self.key is None else {"Decant-Key-Digest": hashlib.sha256(self.key.encode()).hexdigest()}

    @property
    def target(self) -> str:
        parameters = {**self.query, "wait": spell(self.wait)}
        query = "&".join(f"{name}={_escape(str(it))}" for name, it in parameters.items() if it is not None)
        path = self.path if self.key is None else [*self.path, self.key]
        return "/v1/" + "/".join(map(_escape, path)) + (f"?{query}" if query else "")


def milliseconds(duration: timedelta) -> int:
    """Rounds up, so that no document expires early."""
    return -(-duration // timedelta(milliseconds=1))


def spell(duration: timedelta | None) -> str | None:
    return None if duration is None else f"{milliseconds(duration)}ms"


def _escape(text: str) -> str:
    # Dots are escaped too, or the keys "." and ".." would read as steps in a path.
    return quote(text, safe="").replace(".", "%2E")

"""The client itself."""

import ssl
from collections.abc import Iterable, Sequence
from datetime import timedelta
from typing import Self

from . import _batch
from ._documents import Documents
from ._feed import Feed
from ._op import Op
from ._transport import Transport


class Decant:
    """A connection to the API servers of one site. It is safe to share among threads and across a fork.

    It fails over among servers but never to another site, because only within a site is a read sure to see an
    earlier write.
    """

    def __init__(
        self,
        servers: str | Sequence[str],
        token: str,
        *,
        site: str | None = None,
        attempts: int = 8,
        timeout: timedelta = timedelta(seconds=15),
        tls: ssl.SSLContext | None = None,
    ) -> None:
        """
        :param servers: their URLs, as a list or separated by commas
        :param site: the site to keep to. By default, that of the first server to answer
        :param attempts: how often a request may be sent
        :param timeout: how long a server may be silent before the next is tried
        :param tls: whom to trust over HTTPS, where the system's certificates will not do
        """
        urls = [it.strip() for it in servers.split(",")] if isinstance(servers, str) else servers
        self._transport = Transport(urls, token, site, attempts, timeout, tls)

    def documents(self, table: str, table_id: str | None = None) -> Documents:
        """Of whichever table has the name when a call arrives, or only of the one with this id."""
        return Documents(self._transport, table, table_id)

    def batch(self, ops: Iterable[Op]) -> list[_batch.Result]:
        """Up to 1,000 ops. It is not atomic, and raises no DecantError: look at the `error` of each result."""
        return _batch.run(self._transport, list(ops))

    def feed(self, name: str, *, segment: int = 0, segments: int = 1) -> Feed:
        """A feed of this site, or the share of one of several consumers, counted from 0."""
        return Feed(self._transport, name, segment, segments)

    def close(self) -> None:
        self._transport.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

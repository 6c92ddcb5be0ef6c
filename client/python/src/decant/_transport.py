"""Sends requests to the servers of one site, until one gives a final answer or the attempts are used up."""

import os
import random
import ssl
import threading
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from datetime import timedelta

import urllib3
from urllib3 import BaseHTTPResponse
from urllib3.exceptions import ConnectTimeoutError, HTTPError

from ._errors import MISDIRECTED, Failure, Tries
from ._json import Json, parse
from ._request import Request

# A server names its site in this header, and refuses with 421 a request that names another.
_SITE = "Decant-Site"
_CONNECT_SECONDS = 2
_REST_SECONDS = 5
_FIRST_BACKOFF_SECONDS = 0.025
_LONGEST_BACKOFF_SECONDS = 2
_LONGEST_RETRY_AFTER_SECONDS = 30
_KEPT_CONNECTIONS = 64


def back_off(tries_made: int, least_seconds: float = 0) -> None:
    """The random part keeps clients that failed together from coming back together."""
    ceiling = min(_LONGEST_BACKOFF_SECONDS, _FIRST_BACKOFF_SECONDS * 2 ** min(tries_made - 1, 16))
    time.sleep(least_seconds + random.uniform(ceiling / 2, ceiling))


@dataclass(frozen=True)
class Answer:
    headers: Mapping[str, str]
    json: Json


class _Server:
    def __init__(self, url: str, tls: ssl.SSLContext | None) -> None:
        parts = urllib3.util.parse_url(url)
        if parts.scheme not in ("http", "https") or parts.request_uri != "/":
            raise ValueError(f"a server is http://HOST:PORT or https://HOST:PORT, not {url!r}")
        options = {"ssl_context": tls} if parts.scheme == "https" else {}
        self.url = url
        self.pool = urllib3.connection_from_url(url, maxsize=_KEPT_CONNECTIONS, **options)
        self.resting_until: float | None = None


class _Connections:
    """Those of one process. After a fork, two that shared a socket would read each other's answers."""

    def __init__(self, urls: Sequence[str], tls: ssl.SSLContext | None, inherited: "_Connections | None") -> None:
        self.pid = os.getpid()
        self.servers = [_Server(url, tls) for url in urls]
        self.turn = random.randrange(len(urls))
        self.lock = threading.Lock()
        # Collecting the parent's pools would take their locks, which a thread that is gone may hold.
        self._inherited = inherited

    def next_server(self) -> _Server:
        """Takes the servers in turn, but for those that have just failed. If all have, it takes the next."""
        with self.lock:
            now = time.monotonic()
            for _ in self.servers:
                server = self._advance()
                if server.resting_until is None:
                    return server
                if server.resting_until <= now:
                    # One call finds out whether it is back. The rest must not all hang on it meanwhile.
                    server.resting_until = now + _REST_SECONDS
                    return server
            return self._advance()

    def _advance(self) -> _Server:
        self.turn = (self.turn + 1) % len(self.servers)
        return self.servers[self.turn]


class Transport:
    def __init__(
        self,
        servers: Sequence[str],
        token: str,
        site: str | None,
        attempts: int,
        timeout: timedelta,
        tls: ssl.SSLContext | None,
    ) -> None:
        if not servers or attempts < 1:
            raise ValueError("at least one server and one attempt are required")
        if not (token and token.isascii() and token.isprintable()):
            raise ValueError("a token is one line of ASCII")
        self.attempts = attempts
        self._urls = list(servers)
        self._tls = tls
        self._connections = _Connections(servers, tls, None)
        self._token = token
        self._site = site
        self._timeout = timeout

    def close(self) -> None:
        for server in self._own().servers:
            server.pool.close()

    def json(self, request: Request) -> Json:
        return self.call(request).json

    def call(self, request: Request) -> Answer:
        tries = Tries(request.changes_something)
        made = 1
        while isinstance(answer := self.once(request), Failure):
            error = tries.add(answer)
            if made == self.attempts or not answer.is_worth_a_retry:
                raise error
            back_off(made, answer.retry_after)
            made += 1
        return answer

    def once(self, request: Request) -> Answer | Failure:
        connections = self._own()
        server = connections.next_server()
        answer = self._exchange(server, request)
        has_failed = isinstance(answer, Failure) and answer.blames_the_server
        with connections.lock:
            server.resting_until = time.monotonic() + _REST_SECONDS if has_failed else None
        return answer

    def _own(self) -> _Connections:
        """It goes by the process id, since servers that fork in C may run no hook of Python's."""
        if self._connections.pid != os.getpid():
            self._connections = _Connections(self._urls, self._tls, self._connections)
        return self._connections

    def _exchange(self, server: _Server, request: Request) -> Answer | Failure:
        headers = {"Authorization": f"Bearer {self._token}", **request.headers, **request.key_headers}
        if self._site is not None:
            headers[_SITE] = self._site
        if request.body is not None:
            is_patch = request.method == "PATCH"
            headers["Content-Type"] = "application/merge-patch+json" if is_patch else "application/json"
        patience = self._timeout + (request.wait or timedelta())
        # While it sends, urllib3 applies the timeout for connecting, which is too short for a large body.
        timeout = urllib3.Timeout(
            connect=patience.total_seconds() if request.body else _CONNECT_SECONDS, read=patience.total_seconds()
        )
        try:
            response = server.pool.urlopen(
                request.method, request.target, request.body, headers, retries=False, redirect=False, timeout=timeout
            )
        except HTTPError as error:
            return Failure(None, f"{server.url}: {error}", was_sent=not isinstance(error, ConnectTimeoutError))
        # http.client takes the end of the stream for the end of the headers, even in the middle of one.
        if not response.data and response.headers.get("Content-Length") != "0":
            return Failure(None, f"{server.url}: the answer was cut short")
        if not self._is_of_our_site(response):
            return Failure(None, f"{server.url} is not in {self._site}")
        if response.status >= 300:
            return _failure_in(response)
        try:
            return Answer(response.headers, parse(response.data))
        except ValueError:
            return Failure(None, f"{server.url}: the answer is not a JSON object")

    def _is_of_our_site(self, response: BaseHTTPResponse) -> bool:
        """Two first calls can race to two sites before either is known. Only the winner's answer may count."""
        answering = response.headers.get(_SITE)
        if answering is None or response.status == MISDIRECTED:
            return True
        with self._own().lock:
            self._site = self._site or answering
            return self._site == answering


def _failure_in(response: BaseHTTPResponse) -> Failure:
    try:
        problem = parse(response.data)
    except ValueError:
        # Something in front of the server answered, such as a load balancer.
        problem = {}
    seconds = response.headers.get("Retry-After", "")
    retry_after = min(float(seconds), _LONGEST_RETRY_AFTER_SECONDS) if seconds.isdecimal() else 0
    return Failure.of(response.status, problem, retry_after)

"""The two ways in which a call fails, and the rule that tells them apart."""

from dataclasses import dataclass

from ._json import Json

# Every try with one reservation gets such a refusal, so no earlier try can have taken effect.
_RULINGS = {"condition-failed", "not-home", "reservation-overtaken", "document-not-found", "document-too-large"}
OVERLOADED = 429
MISDIRECTED = 421


class DecantError(Exception):
    """A call failed. `code` is the stable name of the last answer's reason, or "unknown"."""

    def __init__(self, message: str, code: str = "unknown") -> None:
        super().__init__(message)
        self.code = code


class Refused(DecantError):
    """The server said no, and nothing changed. With the code "not-home", `home` names the site to ask."""

    def __init__(self, message: str, code: str = "unknown", status: int = 400, home: str | None = None) -> None:
        super().__init__(message, code)
        self.status = status
        self.home = home


def needs_a_new_reservation(error: object) -> bool:
    """A patch or a conditional write may come between a plain write's halves. No try of it has then taken effect."""
    return isinstance(error, Refused) and error.code in {"reservation-overtaken", "reservation-expired"}


class Unanswered(DecantError):
    """No server gave a final answer.

    If `may_take_effect`, the write may land now, later or never. If it `is_pending`, it comes before every write
    that begins in its site from now on.
    """

    def __init__(
        self, message: str, code: str = "unknown", may_take_effect: bool = False, is_pending: bool = False
    ) -> None:
        super().__init__(message, code)
        self.may_take_effect = may_take_effect
        self.is_pending = is_pending


@dataclass(frozen=True)
class Failure:
    """How one try failed. The status is None if there was no answer."""

    status: int | None
    detail: str
    code: str = "unknown"
    home: str | None = None
    was_sent: bool = True
    retry_after: float = 0

    @staticmethod
    def of(status: int, problem: Json, retry_after: float = 0) -> "Failure":
        detail = problem.get("detail", f"HTTP {status}")
        return Failure(status, detail, problem.get("code", "unknown"), problem.get("home"), retry_after=retry_after)

    @property
    def is_in_doubt(self) -> bool:
        return self.was_sent and (self.status is None or self.status >= 500)

    @property
    def blames_the_server(self) -> bool:
        # With "not-yet" the server is well, and has waited as long as the caller wanted.
        return self.status is None or self.status == MISDIRECTED or (self.status >= 500 and self.code != "not-yet")

    @property
    def is_worth_a_retry(self) -> bool:
        return self.blames_the_server or self.status == OVERLOADED


class Tries:
    """What the failed tries of one call, or of one op in a batch, may have done."""

    def __init__(self, changes_something: bool) -> None:
        self._changes_something = changes_something
        self._may_take_effect = False
        self._is_pending = False

    def add(self, failure: Failure) -> DecantError:
        """Gives the error to report if this try stays the last."""
        self._may_take_effect |= self._changes_something and failure.is_in_doubt
        self._is_pending |= failure.code == "write-pending"
        message = failure.detail
        if failure.status is not None and failure.status < 500 and failure.status != MISDIRECTED:
            # A refusal promises that nothing changed, which an earlier try may have made untrue.
            if not self._may_take_effect or failure.code in _RULINGS:
                return Refused(message, failure.code, failure.status, failure.home)
            message = f"one try went unanswered, and then: {message}"
        return Unanswered(message, failure.code, self._may_take_effect, self._is_pending)

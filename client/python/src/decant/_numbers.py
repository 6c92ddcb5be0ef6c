"""The type that keeps each JSON number's value."""

import re
from dataclasses import dataclass
from decimal import Decimal, InvalidOperation

NUMBER = re.compile(r"-?(?:0|[1-9][0-9]*)(\.[0-9]+)?([eE][+-]?[0-9]+)?")


@dataclass(frozen=True)
class ExactNumber:
    """A number whose exponent is too large even for a Decimal, as its text. It is written back as it came."""

    text: str

    def __post_init__(self) -> None:
        if not NUMBER.fullmatch(self.text):
            raise ValueError(f"{self.text!r} is not a JSON number")

    def __str__(self) -> str:
        return self.text


def fraction(text: str) -> float | Decimal | ExactNumber:
    try:
        exact = Decimal(text)
    except InvalidOperation:
        return ExactNumber(text)
    if not exact.is_finite():
        # The program's decimal context traps nothing.
        return ExactNumber(text)
    rounded = float(text)
    return rounded if Decimal(repr(rounded)) == exact else exact


def integer(text: str) -> int | Decimal:
    try:
        return int(text)
    except ValueError:
        # Python converts no more than 4,300 digits.
        return Decimal(text)

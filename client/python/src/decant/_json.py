"""JSON that keeps every number's value, so that an update does not round the fields that it leaves alone."""

import json
import re
import secrets
from decimal import Decimal
from typing import Any, TypeAlias

Json: TypeAlias = dict[str, Any]
"""A JSON object. A number that a float cannot hold is a Decimal."""

# The json module cannot write a Decimal as a number, so it goes through as a string that no document can guess.
_MARK = secrets.token_hex(16)
_MARKED = re.compile(f'"{_MARK}([^"]*)"')


def parse(text: bytes) -> Json:
    value = json.loads(text, parse_float=_fraction)
    if not isinstance(value, dict):
        raise ValueError("the answer is not a JSON object")
    return value


def encode(value: Json) -> bytes:
    if not isinstance(value, dict):
        raise TypeError(f"a document must be a dict, not {type(value).__name__}")
    text = json.dumps(value, ensure_ascii=False, allow_nan=False, separators=(",", ":"), default=_mark)
    # UTF-8 cannot carry half a surrogate pair, but a JSON escape can.
    return _MARKED.sub(r"\1", text).encode(errors="backslashreplace")


def _fraction(text: str) -> float | Decimal:
    rounded, exact = float(text), Decimal(text)
    return rounded if Decimal(repr(rounded)) == exact else exact


def _mark(value: object) -> str:
    if isinstance(value, Decimal) and value.is_finite():
        return f"{_MARK}{value}"
    raise TypeError(f"JSON cannot hold this {type(value).__name__}")

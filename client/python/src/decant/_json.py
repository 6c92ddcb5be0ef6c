"""JSON that keeps every number's value, so that an update does not round the fields that it leaves alone."""

import json
import re
import secrets
from decimal import Decimal
from typing import Any, TypeAlias

from ._deep import parse_deep
from ._numbers import ExactNumber, fraction

Json: TypeAlias = dict[str, Any]
"""A JSON object. A number that a float cannot hold is a Decimal."""

# The json module cannot write a Decimal as a number, so it goes through as a string that no document can guess.
_MARK = secrets.token_hex(16)
_MARKED = re.compile(f'"{_MARK}([^"]*)"')


def parse(text: bytes) -> Json:
    try:
        value = json.loads(text, parse_float=fraction)
    except (RecursionError, ValueError):
        # It is too deep, or has too long an integer. What is no JSON fails again.
        value = parse_deep(text.decode())
    if not isinstance(value, dict):
        raise ValueError("the answer is not a JSON object")
    return value


def encode(value: Json) -> bytes:
    if not isinstance(value, dict):
        raise TypeError(f"a document must be a dict, not {type(value).__name__}")
    text = json.dumps(value, ensure_ascii=False, allow_nan=False, separators=(",", ":"), default=_mark)
    _refuse_repeated_names(value)
    # UTF-8 cannot carry half a surrogate pair, but a JSON escape can.
    return _MARKED.sub(r"\1", text).encode(errors="backslashreplace")


def _refuse_repeated_names(doc: Json) -> None:
    """The json module writes the names 1 and "1" alike, and one of the two values would be lost."""
    left: list[Any] = [doc]
    while left:
        it = left.pop()
        if isinstance(it, dict):
            others = [json.dumps(name) for name in it if not isinstance(name, str)]
            if repeated := [name for name in others if name in it]:
                raise ValueError(f"JSON cannot hold two fields with the name {repeated[0]!r}")
            it = it.values()
        left += [inner for inner in it if isinstance(inner, dict | list | tuple)]


def _mark(value: object) -> str:
    if isinstance(value, ExactNumber) or (isinstance(value, Decimal) and value.is_finite()):
        return f"{_MARK}{value}"
    raise TypeError(f"JSON cannot hold this {type(value).__name__}")

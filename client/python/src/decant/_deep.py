"""Reads JSON of any depth. Servers store it, and the json module would fail the whole page that it is on."""

import json
import re
from typing import Any

from ._numbers import fraction, integer

_SPACE = re.compile(r"[ \t\r\n]*")
_SCALARS = json.JSONDecoder(parse_float=fraction, parse_int=integer)
_ENDS = {"[": "]", "{": "}"}


def parse_deep(text: str) -> Any:
    whole: list[Any] = []
    open_ones: list[list[Any] | dict[str, Any]] = [whole]
    at = _skip(text, 0)
    while True:
        inner = open_ones[-1]
        name = ""
        if isinstance(inner, dict):
            _expect(text, at, '"')
            name, at = _SCALARS.raw_decode(text, at)
            at = _expect(text, _skip(text, at), ":")
        end = _ENDS.get(text[at : at + 1])
        value, at = ([] if end == "]" else {}, at + 1) if end else _SCALARS.raw_decode(text, at)
        at = _skip(text, at)
        if isinstance(inner, dict):
            inner[name] = value
        else:
            inner.append(value)
        if end:
            open_ones.append(value)
            if not text.startswith(end, at):
                continue
        while len(open_ones) > 1 and not text.startswith(",", at):
            at = _expect(text, at, "}" if isinstance(open_ones.pop(), dict) else "]")
        if len(open_ones) == 1:
            if at < len(text):
                raise json.JSONDecodeError("Extra data", text, at)
            return whole[0]
        at = _skip(text, at + 1)


def _expect(text: str, at: int, sign: str) -> int:
    if not text.startswith(sign, at):
        raise json.JSONDecodeError(f"Expecting {sign}", text, at)
    return _skip(text, at + 1)


def _skip(text: str, at: int) -> int:
    space = _SPACE.match(text, at)
    return space.end() if space else at

"""Batches, in which each op is reserved, repeated and judged as its single call would be."""

from collections import Counter, defaultdict
from collections.abc import Sequence
from dataclasses import dataclass

from ._errors import DecantError, Failure, Tries, Unanswered, needs_a_new_reservation
from ._json import Json, encode
from ._op import Op, digest, refuses_digests
from ._request import Request, spell
from ._transport import Transport, back_off


@dataclass(frozen=True)
class Result:
    """The `error` that the single call would have raised, or else its answer. A get of nothing has no version.

    A backfill is `skipped` if it found another document or a deletion.
    """

    version: str | None = None
    doc: Json | None = None
    error: DecantError | None = None
    skipped: bool = False


def run(transport: Transport, ops: Sequence[Op]) -> list[Result]:
    results: dict[int, Result] = {}
    unsettled: set[tuple[str, str]] = set()
    for stage in _stages(ops):
        sent = {}
        for at, op in stage.items():
            if op.kind != "get" and (op.table, op.key) in unsettled:
                # The earlier write may yet land, and could then undo this one.
                results[at] = Result(error=Unanswered("not sent, as an earlier write of its key went unanswered"))
            else:
                sent[at] = op
        for at, answer in _run_stage(transport, sent).items():
            op = ops[at]
            results[at] = _result(op, answer)
            if op.kind != "get" and isinstance(answer, Unanswered):
                unsettled.add((op.table, op.key))
    return [results[at] for at in range(len(ops))]


def _stages(ops: Sequence[Op]) -> list[dict[int, Op]]:
    """A request has one op for a key. With more, a repeat could let a get find a later write, or reorder two."""
    seen: Counter[tuple[str, str]] = Counter()
    stages: defaultdict[int, dict[int, Op]] = defaultdict(dict)
    for at, op in enumerate(ops):
        stages[seen[op.table, op.key]][at] = op
        seen[op.table, op.key] += 1
    return list(stages.values())


def _run_stage(transport: Transport, ops: dict[int, Op]) -> dict[int, Json | DecantError]:
    answers: dict[int, Json | DecantError] = {}
    for _ in range(transport.attempts):
        answers |= _reserve_and_send(transport, ops)
        ops = {at: op for at, op in ops.items() if needs_a_new_reservation(answers[at])}
    return answers


def _reserve_and_send(transport: Transport, ops: dict[int, Op]) -> dict[int, Json | DecantError]:
    writes = {at: op for at, op in ops.items() if op.kind != "get"}
    # All tries of a backfill are one write anyway.
    reserves = {at: _reserve(op, digest(op)) for at, op in writes.items() if op.kind != "backfill"}
    answers = _settle(transport, reserves, set())
    bare = [at for at, it in answers.items() if refuses_digests(it)]
    answers |= _settle(transport, {at: _reserve(ops[at], None) for at in bare}, set())
    entries = {}
    for at, op in ops.items():
        reserved = answers.get(at, {})
        if not isinstance(reserved, DecantError):
            entries[at] = _entry(op, reserved.get("reservation"))
    return answers | _settle(transport, entries, set(writes))


def _settle(transport: Transport, entries: dict[int, bytes], writes: set[int]) -> dict[int, Json | DecantError]:
    """Sends the entries, and again those that are worth it, until each has its answer or the attempts are used up."""
    answers: dict[int, Json | DecantError] = {}
    tries = {at: Tries(at in writes) for at in entries}
    left = list(entries)
    made = 0
    while left:
        made += 1
        again = {}
        for at, answer in zip(left, _send(transport, [entries[at] for at in left]), strict=True):
            answers[at] = tries[at].add(answer) if isinstance(answer, Failure) else answer
            if isinstance(answer, Failure) and answer.is_worth_a_retry and made < transport.attempts:
                again[at] = answer.retry_after
        left = list(again)
        if left:
            back_off(made, max(again.values()))
    return answers


def _send(transport: Transport, entries: list[bytes]) -> Sequence[Json | Failure]:
    answer = transport.once(Request("POST", ["batch"], {"reserved": "true"}, b'{"ops":[%b]}' % b",".join(entries)))
    if isinstance(answer, Failure):
        return [answer] * len(entries)
    return [it if it["status"] < 300 else Failure.of(it["status"], it) for it in answer.json["results"]]


def _reserve(op: Op, bound_to: str | None) -> bytes:
    return _fields(op, {"op": "reserve", "digest": bound_to})


def _entry(op: Op, reservation: str | None) -> bytes:
    conditions = {"ifMatch": op.if_match, "ifNoneMatch": "*" if op.if_absent else None}
    fields = _fields(op, {"op": op.kind, "reservation": reservation, "ttl": spell(op.ttl), **conditions})
    # The document must go in as the very bytes of its digest.
    return fields if op.body is None else b'%b,"doc":%b}' % (fields[:-1], op.body)


def _fields(op: Op, more: dict[str, str | None]) -> bytes:
    fields = {"table": op.table, "tableId": op.table_id, "key": op.key, **more}
    return encode({name: it for name, it in fields.items() if it is not None})


def _result(op: Op, answer: Json | DecantError) -> Result:
    if not isinstance(answer, DecantError):
        return Result(answer["version"], answer.get("doc"), skipped=answer.get("skipped", False))
    return Result() if op.kind == "get" and answer.code == "document-not-found" else Result(error=answer)

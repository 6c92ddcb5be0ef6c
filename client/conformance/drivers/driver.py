"""Makes the calls of the conformance cases with the Python client: a line of JSON in, and a line out."""

import json
import sys
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from typing import Any

from decant import Change, Decant, DecantError, Json, Op, Refused, Result, Unanswered


def duration(call: Json, name: str) -> timedelta | None:
    return timedelta(milliseconds=call[name]) if name in call else None


def put_options(call: Json) -> Json:
    return {"if_match": call.get("ifMatch"), "if_absent": call.get("ifAbsent", False), "ttl": duration(call, "ttlMs")}


def op(table: str, it: Json) -> Op:
    table = it.get("table", table)
    match it["op"]:
        case "get":
            return Op.get(table, it["key"])
        case "put":
            return Op.put(table, it["key"], it["doc"], **put_options(it))
        case "patch":
            return Op.patch(table, it["key"], it["doc"], if_match=it.get("ifMatch"))
        case "backfill":
            return Op.backfill(table, it["key"], it["doc"])
        case _:
            return Op.delete(table, it["key"], if_match=it.get("ifMatch"))


def failure(error: DecantError) -> Json:
    if isinstance(error, Refused):
        return {"refused": error.code, "status": error.status} | ({"home": error.home} if error.home else {})
    assert isinstance(error, Unanswered)
    if error.code == "not-yet":
        return {"unanswered": "not yet"}
    effect = "may take effect" if error.may_take_effect else "nothing changed"
    return {"unanswered": "pending" if error.is_pending else effect}


def result(it: Result) -> Json | None:
    if it.skipped:
        return {"skipped": True}
    if it.error:
        return failure(it.error)
    if it.version is None:
        return None
    return {"version": it.version} | ({} if it.doc is None else {"doc": it.doc})


def latest(changes: list[Change]) -> Json:
    return {it.key: it.doc for it in sorted(changes, key=lambda it: it.version)}


def count(old: Json | None) -> Json:
    return {**old, "n": old["n"] + 1} if old else {"n": 1}


def make(decant: Decant, call: Json) -> Any:
    table, key = call["table"], call["key"]
    documents, feed = decant.documents(table, call.get("tableId")), decant.feed(table)
    match call["call"]:
        case "get":
            found = documents.get(key, at_least=call.get("atLeast"), wait=duration(call, "waitMs"))
            return found and {"version": found.version, "doc": found.doc}
        case "put":
            return {"version": documents.put(key, call["doc"], **put_options(call))}
        case "patch":
            return {"version": documents.patch(key, call["doc"], if_match=call.get("ifMatch"))}
        case "delete":
            return {"version": documents.delete(key, if_match=call.get("ifMatch"))}
        case "update":
            with ThreadPoolExecutor() as threads:
                updates = [threads.submit(documents.update, key, count) for _ in range(call.get("atOnce", 1))]
                return sorted(it.result().doc["n"] for it in updates)
        case "batch":
            return [result(it) for it in decant.batch(op(table, it).only_in(call.get("tableId")) for it in call["ops"])]
        case "list":
            listing = documents.list(call["prefix"], order=call["order"], after=call.get("after"), page_size=2)
            return [[it.key, it.doc] for it in listing]
        case "scan":
            parts = [documents.scan(segment=i, segments=call["segments"], page_size=2) for i in range(call["segments"])]
            return sorted(it.key for part in parts for it in part)
        case "createFeed":
            feed.create(table)
        case "deleteFeed":
            feed.delete()
        case "peek":
            while not (page := feed.changes()).changes:
                pass
            return latest(page.changes)
        case "follow":
            return latest(list(feed.follow(until_caught_up=True)))
        case other:
            raise ValueError(other)
    return None


for line in sys.stdin.buffer:
    call = json.loads(line)
    outcome: Any = None
    try:
        if call["call"] == "connect":
            timeout = timedelta(milliseconds=call["timeoutMs"])
            site, attempts = call.get("site"), call["attempts"]
            client = Decant(call["servers"], call["token"], site=site, attempts=attempts, timeout=timeout)
        else:
            outcome = make(client, call)
    except DecantError as error:
        outcome = failure(error)
    except Exception as error:
        outcome = {"crashed": repr(error)}
    print(json.dumps(outcome), flush=True)

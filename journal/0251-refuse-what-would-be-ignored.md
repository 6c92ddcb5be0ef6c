# Refuse what would be ignored

**Problem.** A `GET` gave an `ETag`, and a write with a wrong `If-Match` got 200: eight clients had 200 increments acknowledged, and counted 38. `?ttl=` and an op's `ifVersion` went the same way.

| option | |
| --- | --- |
| keep `If-Match` within a site | Needs a compare-and-set in storage, which is consensus, and would still lose updates between sites |
| check in each handler | The next handler forgets |
| **each route declares what it takes, and one place refuses the rest** | A forgotten declaration makes the route refuse its own parameter, which any test shows. A unit test compares the declarations with the OpenAPI file, and another sends every call in that file a parameter, a condition and a field that it does not know |

It is `400`, not `412`: on a `412` a client reads again and retries for ever.

Going through the routes found more of the kind: a body on a `DELETE` or a cancel, a parameter or an op's field given twice, `doc` on a delete, `to` on a rebalance, and `?retain=` with
no value, which meant 24 hours. With `?id=` that last would have let a script's unset variable delete any table of the name. An empty `cursor`, `prefix` or `state` still means none.

Our own client sent an `Idempotency-Key` with every `POST`, though only a move kept one. Writes to documents and new tokens now refuse it. Calls that are harmless to repeat take it and do not need it.
A repeated key is compared with the order that it gave, not with a stored digest of the body, so spacing and spelled-out defaults do not count as another body.

# Every answer to a key is kept

**The problem.** What [1376](1376-a-key-whose-call-changed-nothing.md) left: after a cut that outlasted the hints, a repeated deletion destroyed the next table of its name, and a refused creation was obeyed at its repeat.
A story showed the same of a refused move.

**Fix.** A refusal is filed under its key before it is answered, and is given again. How it gets to the other sites depends on the call.

| the repeat | how its site knows |
| --- | --- |
| a deletion of a table that is ready | A site lists each key that found no table, and gives those to every site before it confirms the next creation. The server lists, and then looks for a creation that has passed meanwhile |
| a deletion of a table that is not ready; a creation under a name that was used before | It asks every site, and fails in a cut. That table could not have been served before the healing anyway |
| a move | It asks every site for at most a second, since moves can be ordered in a cut. Beyond a cut it can still be obeyed, which loses no data |

**Options that lost,** by reasoning and without being built.

- Keys among the table's facts. They are kept for good, and every server reads those facts for each view.
- Asking every site at each keyed call. No table could then be deleted in a cut.
- Taking the repeat, and having the site that knows the key void it. A creation is voided only by a deletion, which would also end a rival's creation. And a move that one site had acknowledged would be voided because another refused a stray try.

**Tests.** The stories `a-refused-call-is-repeated`, `keys-are-answered-in-a-long-cut`, `keys-meet-a-table-that-is-not-ready` and `a-key-is-noted-after-the-next-creation`.

**Cost.** One local read in each site for each creation. One exchange between the sites for a keyed move outside a batch, and for a keyed creation under a used name. A row for good for each refused key.
A caller that waited out a `409` with one key now needs a new one. A try that has passed its look before another try is refused still races it, as any two calls do.

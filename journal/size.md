# The size of the product, and why it is not 112,000 lines

## The problem

The product was to have at most 112,000 lines of Go, by deleting mechanisms and not by packing lines. 4376b9f1 had 107,686, and before this work there were 130,647.
Nothing that 4376b9f1 stored or documented could be dropped, and no promise could get weaker.

**The target is missed. 614 lines went, and bf916b9f has 130,330.** The count includes comments and blank lines, which are a fifth of it:

    git ls-files '*.go' | grep -vE '_test.go$|^(check|e2e|lab|examples)/|^internal/testing/|/testdata/' | xargs cat | wc -l

## What went

| change | lines |
| --- | --- |
| Some forty requests and answers were declared in the root package, declared again in the replica or the node, and converted. [`apitype`](../apitype) now declares each once | 454 |
| Forwarders and second copies of helpers in `replica` and `node` | 67 |
| The ledger's ranking of spenders, whose one caller asked for none; unread fields; three forwarders | 35 |
| Reading and writing JSON files, which was spelt out in four packages | 30 |
| The command line's copies of the API's answers, and of the way to attach to a replica | 28 |

Aliases of internal types would have saved a little more than `apitype` does. But `go doc` then hides their fields ([go-libraries.md](go-libraries.md)), so the shared package is public.
The conversions had also turned nil lists into empty ones. Without them a CSV report said `"notes": null`, which the test against `openapi.yaml` caught.

## Where else we looked

| search | what it found |
| --- | --- |
| Declarations that nothing reaches from the two programs or the public API, by the type checker | About 100 lines, nearly all short conveniences for other packages' tests, such as `Log.Sync` and `Ledger.Submit`. To move those would delete nothing |
| Fields that are never read or never set, arguments that never vary, results that nobody uses | The ranking of spenders, a few fields, and settings for tests |
| Runs of six lines that occur twice | 152 pairs in the product, mostly lists of imports. Without those, and after `apitype`, 47 pairs, of which 7 are the same to the letter |
| Functions whose syntax trees are alike | 84 pairs. The identical ones have eight lines at most |
| Functions that only forward a call | 199. Those that were read are the narrow views by which `author`, `access` and `watch` see the ledger and the node, or pass through a snapshot |
| Coverage of the node, the replica, the ledger, the API, the command line and their neighbours, by only their own tests and five packages of acceptance tests | 2,752 of 2,832 functions ran. None of the other 80 belongs to a mechanism that has been replaced |
| Code for older formats or programs | Only the messages that refuse them |
| Reading about 45,000 lines: the root, `api`, `mobile`, `replica`, `node`, `ledger`, `watch`, most of `access`, and parts of `cli`, `author`, `schema` and `oplog` | The table above, and [one bug](bugs/fixed/settle-skips-copy-warning.md) |

`sync`, `history`, `transport`, `tables`, `sandbox`, `pages` and most of `schema` were searched by the tools, and not read. At the rate of the part that was read, leaving out `apitype`, they would give about 300 lines.

**Wrong guesses.** We expected to find the old way of catching up, the notices and the kept lists. They had gone with the commits that replaced them. Today's *witnesses* are other things with the same name.
We expected the API, the client and `mobile` to spell each request again, but they use the root's types. The list of `amendments` in `schema` is always empty and looked dead. It is the documented way to change the rules, and a test builds the next release with it.

**Libraries.** `encoding/csv` does not tell a quoted field from another, which the import needs. The two lexers of SQL stay apart: one decides validity and must refuse the same texts for ever, and the other follows SQLite and accepts anything.

## Where it grew

| part | 4376b9f1 | bf916b9f | growth |
| --- | --- | --- | --- |
| Erasable values and encryption | 0 | 2,842 | 2,842 |
| The replica in a browser, and its tunnels | 0 | 1,372 | 1,372 |
| `btree`, `sigbatch` and `pipeline`, for speed | 0 | 1,737 | 1,737 |
| The floor and the folder's journal | 0 | 3,528 | 3,528 |
| `merge` and `conflict`: lives and conflicts | 1,995 | 3,692 | 1,697 |
| `schema`, `sandbox`, `tables`, `pages` and `lsm` | 27,799 | 31,921 | 4,122 |
| `ledger`, `access` and `author` | 11,913 | 12,338 | 425 |
| `node`, `watch`, `enrol` and `transfer` | 12,842 | 15,142 | 2,300 |
| `sync` and `history` | 15,198 | 16,602 | 1,404 |
| The rest | 37,939 | 41,156 | 3,217 |

A review of 4376b9f1 expected the new designs to delete about 10,000 lines, on condition that the format changed once, before a release. Stored databases must go on working under rules 1 instead, so rules 2 were mostly added beside them.

## What stays, and what deleting it would cost

| mechanism | lines | what would be lost |
| --- | --- | --- |
| Respelling views and triggers, with its trials | 2,434 | Texts that work in stored databases would fail ([merging-schemas.md](merging-schemas.md)). A part also checks `RENAME` under rules 2 |
| The writer of rules 1: causes, anchors on writes, and policy changes in parts | 1,675 | A database could not be written until its founders raised the rules. With a simpler writer, new rows would inherit old counts |
| Telling a writer that it was overwritten | 1,219 | Promise P54. Asking the tables would be shorter, but takes a flush, and a replay would not tell the same. This was reasoned, not built |
| The demo | 1,008 | A documented command |
| Repairing a damaged log in place | 947 | Unsent writes beyond a bad sector, or repair on a nearly full disk ([one-journal.md](one-journal.md)) |
| libSQL's protocol | 829 | Its documented clients |
| Migrating 4376b9f1's marker files and the notes in its exports | 529 | Its folders would not open whole |
| Grants that were made in groups | 327 | A database under rules 1 would leak more, and its grants could not be renewed |

All of those together are 8,968 lines, which is less than half of the gap. The four that serve only rules 1 or the old folders are 4,965, and can go once a release no longer has to open those.
To reach 112,000, all eight would have to go, and over 9,000 lines of other features too. That is a decision about the product.

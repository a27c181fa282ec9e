# A shorter manual

## The problem

`docs/*.md` had 374 KB, and the README 15.6 KB, of which the open bugs were half. Old builds and old rules came up on nine pages. A reader who wanted to write a first schema had to pass
the memory budget of a full-text index, and how rules 2 treated a hidden row. The aim was 200 KB, with no reason, limit, format or upgrade step lost.

## What was tried

**Wrong guess: that most of it was repetition.** The text was already dense. Deleting what stood twice took out only the second table of clashes, the second list of open bugs, the second table of promises, the sketches of JSON
that OpenAPI has too, and some passages on forks, names and restores. The rest could not be cut without losing a limit. So most of the gain is from sorting facts by who needs them.

| what | went to | why there |
| --- | --- | --- |
| the two tables of promises, 67 KB | one table, `check/promises.md` | It is the check's result, and no part of a manual |
| each call's rare cases, but for reading and writing rows | the call's `description` in `docs/openapi.yaml` | Its fields were there already |
| the threat model, what leaves a group, and the API's and the console's defences | `SECURITY.md` | That is where people look for it |
| SQL's rare cases, the folder's files and waits, the custody of values, and the implementers' terms | four pages in `docs/protocol/` | A guide keeps a summary, and links to them |
| all on old builds | `docs/upgrading.md` | One page can be skipped |
| figures from earlier commits | this journal | They were not of today's build |
| the open bugs' full sentences | the index of `journal/bugs` | The README keeps a short line for each |
| 1,136 fixed bugs | `journal/bugs/fixed` | A release leaves them out. The shipped journal's links to them lead nowhere there |

So the manual that a user reads has halved, while all the documents together have shrunk far less.

## How nothing was lost

A script listed each sentence of the old pages of which under 30% of the four-word runs occur anywhere in the new ones. It gave about 130. Most were headings or had been reworded, and four facts were really gone, and were put back:
the rule for a foreign key between partitioned tables, that a thief must be revoked within the wait for an erasure, the command that prints a schema, and what a command does with a name and no terminal.
The script cannot see a fact that was reworded wrongly.

No test had checked links. `TestTheDocumentsLinksLeadSomewhere` now does, outside the journal and outside `openapi.yaml`. It found one dead link from before.

## Words

"Keeper" meant five things. In the documents it is now only a device that holds erasable values for good. The other two that the documents used are a *covering revocation* and a *past peer*.
The code and the wire's message `Keepers` still have the old names, since renaming them would have touched files that were being rebuilt.

## Following the guides

At 369cd44b, each guide's commands and snippets were run in a fresh clone, with the library and the TypeScript client installed in other projects, and folders of 4376b9f1 and caf34bae upgraded.
That found [one fault in the product](bugs/fixed/commands-without-serve-do-not-wait.md), which no test had met since the tests start `serve` first. It also found five statements that were wrong or incomplete:
how long `call` waits, its exit statuses, that `answers` leaves out a cancelled call, by how much a contact can be early, and what an old build takes from a new export.
"Decision" had come to mean both a procedure's result and the settling of a conflict. The guides now keep it for the first, though the API's field for a settlement is still `decision`.

## Next

- Rename those types in the code.
- Move the changelog's sections on the two oldest releases beside `docs/upgrading.md`, and shorten them.
- The pages in `docs/protocol/` have not been reread for a stranger.

# The command line: one path, with or without serve

## The problem

Every command has to work whether or not `serve` holds the folder. Only the options chosen here were built; the others were
reasoned about.

## Reaching the replica

Calling the Go package when the folder is free, and HTTP when it is not, would write each command twice. Instead every command is an
HTTP client, and when no `serve` runs it opens the replica and serves the API to itself over an in-memory pipe.

Such a command does not offer that API to others. If it did, a short command would exit under a long one that had attached to it,
and a write in flight would have no answer. They take turns at the folder's lock instead. The SQL shell lets go of it at every prompt,
or one that was left open would keep `serve` from starting. The cost is that `status` cannot watch an `import` unless `serve` runs.

## Asking

`migrate` and `cosign` refuse to act with no terminal unless given `--yes`. `revoke` goes ahead: it is the urgent one, scripts call it,
and it can be withdrawn.

A revocation with no cut keeps what is visible. With a question in between, that would include whatever the thief wrote while a person
read the preview. So when it asks, it pins the cut to the moment of the preview (`TestRevokeAsks`).

## Printing what liars wrote

Escaping at each print would be forgotten somewhere. Standard output and error are wrapped once, and the wrapper spells control and
direction characters as `\uXXXX`. That is also JSON's spelling, so the same wrapper mends what `encoding/json` lets through (DEL, the C1
controls, direction overrides) without changing a value. CSV that goes to a file is the one exception, as it has to be the data itself.

# The session token

## The problem

Three bugs could not be fixed by a device alone: [rollback-unnoticed](bugs/fixed/rollback-unnoticed.md), [untraced-keeper-goes-unasked](bugs/fixed/untraced-keeper-goes-unasked.md) and [root-not-after-group](bugs/fixed/root-not-after-group.md).
In each, two histories give the device the same bytes. But the client that would be misled knows what it has written, and is not on the device's disk.

## The rule

A token is a few receipts. Each says that a replica's log had a client's write at some position, or had some digest there, in some generation of the folder. A replica answers only once its tables bear out the receipts of the groups that it follows.
A receipt of its own that the log does not bear out is proof of an old disk, like its own signature from a peer. The owner's word covers every receipt of an earlier generation, and each client is then told once.

## What was weighed

These were reasoned, unless a figure is given.

| question | chosen | not chosen |
| --- | --- | --- |
| What proves a receipt | An HMAC under a secret from the device's key | A signature costs about 70 µs a call to make and check. Another replica needs no proof, since there a receipt stops only its own client. With no proof, a read-only caller could stop a replica |
| One sealed token, or receipts | Receipts, each sealed once and never issued again | A client could not merge the answers of overlapping calls, and a replica that sealed a foreign token anew would vouch for a forger's entries |
| Where it travels | A header | A field would miss errors, files and Hrana, and would be written into every answer's type |
| How far a log had come | Its digest | A log that was rolled back can grow past any length. An id of the run would save the look-up, but a machine's snapshot restores that too |
| What the owner's word covers | Every receipt of an earlier generation | The given-up ids are only heads. Each client with an earlier lost write would have stopped the replica again |
| Another replica's write that does not come | `lost_write`, once the replica is synced without it | It may be cancelled, or lost with its device. A client that carries the token by default would wait for ever |
| 600 groups | The latest receipts within 3,000 bytes | All of them take 75 KB, and proxies allow 4 KB. The digest still covers every group on the replica that gave the token |
| A new chain for each restore | Not built | Validity cannot tell an honest restore from a thief's claim of one, and unbounded chains bring back the flood of forks |

**A trap.** A call that does not check the token, such as the status, must not replace its receipts. On a log that has grown past the old position, that would wipe the only evidence.

**A wrong guess.** The first judge of the stories took a cancelled write for a missing one, in 11 of 400 stories.

## What it costs

`go test ./internal/node -run '^$' -bench Token`, once, on a busy machine. A point query took 52 µs with no token, and the same with a token in the process.
With the token read from text and written back, it took 65 µs for a client of one group (240 bytes), and 243 µs for one that had written in 600 (2,990 bytes).

**A bug on the way.** The pulse was noted after a drop had begun the next generation, and before the log got shorter. So every drop passed for a rollback. The tests of drops showed it.

## One door and one exit

Eleven bugs had two causes. Each call had to remember to check the token. And the check changed the token at once, though the call might go on to give another answer.

The rule now: the outermost call checks the token, unless it says that it must not. A receipt of a write leaves only with the error that names it, if the client is given that error, or for a write that descends from it in the log. Receipts of logs give way first, and a generation never goes back.

| question | chosen | not chosen |
| --- | --- | --- |
| Where the door is | In `node.call`, and again in the HTTP API, which looks prefixes up before it calls the node | The API alone would leave out Go's callers. A retry and a stale read show only in the body, so those routes check once they have read it |
| A libSQL call | Each statement outside a transaction checks, and a refusal stops the rest | A 409 for the whole call, which libSQL's clients do not show as a statement's error |
| When a write replaces another | Descent in the log | "It was shown before the write" is false of proposals and of retries |
| A proposal's receipt | The position 0 | A slot of its own is a new format, which the last release would refuse |
| A long import | No progress unless the client asks | The token in the last line alone leaves every client that reads the header wrong. That was tried first, and the first report's client still lost its rows |
| More groups than fit | The write warns | A mark in the token could only give `lost_write`, at nearly every call of a client that moves between hubs |

**What it costs.** Nothing that shows. A phone took 2,000 writes over HTTP, each with the token and a request id, and sent them to a hub. The builds ran in turn on four cores of a busy machine.

| processor time, µs | b0b9117f | with these fixes |
| --- | --- | --- |
| the phone, for each write | 2,715; 2,130; 2,260 | 2,735; 2,200; 2,245 |
| the hub, for each write | 210; 150; 160 | 220; 150; 160 |
| `-bench Token`, one group as text | 59; 60; 35 | 49; 47; 58 |
| the same with 600 groups | 190; 174; 162 | 159; 152; 180 |

**The other clients.** The command line keeps a token with `--session FILE`, and a phone with `Session`. Neither can choose the place by itself: a file in the user's cache is on the same disk as the folder, and goes back with it. A browser has `markRestored`, since nothing in its storage shows a restore.

## Limits

A client that is rolled back with the disk forgets its token. A token orders a client's own writes on other replicas, and not what it has only read. A live query's later answers do not advance it.

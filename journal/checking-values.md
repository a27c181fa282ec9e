# Checking erasable values from outside

## The problem

No run of the outside check used a value or an encrypted folder. Sixteen promises (P169 to P184) were taken from the documents, and 22 stories and a lying peer were written before the engine's code was read.
Whoever wrote them then made the fixes below, which [were reviewed later](last-copies-of-values.md). Two stories and some steps were added afterwards.

## What the stories found

| finding | fix |
| --- | --- |
| **Lost values.** Under load, a device was wiped or restored once `POST /v1/sync` said `done`. Two runs lost 6 of 3,292 values and 2 of 3,081. Only the command waited for values | `done` is false while a value is unshared. Later runs, of about 3,500 values and 10,800 calls each, lost none |
| **A false second copy.** A phone looked at a photo and evicted it, and the author's status called the photo shared | `Have` says whether the sender keeps the value |
| An author never erased its values in a group that it had left | see below |
| **Forgotten settings.** They were first saved by a sweep, so a kill in the first second put `--erase-after` back. Of 24 plays of one story at once on two cores, 16 failed | they are saved at once |
| After a restart, `info` gave 0 bytes for a value that was partly here | the vault knows each part's length |
| For up to half a second, a revoked member could learn whether a value was held, if it knew the handle. This showed once, after the rights were made fresher | a former member's offer gets no answer |

Three faults were the check's own. Its liar did not answer `Open`. It took the answer to its own `Offer` for a leak, though the protocol gives that answer to any member. Its search for 1,500 marks in every file outlasted the story.

## What reading and plain use found

- The earlier fix for revoked members (f03ebe23) is sound for bytes. But a replica still *asked* for new values by the last poll of rights, which gave away their handles. Each census now refreshes the rights.
- An author offered values that no row named yet, so a photo that was stored and never posted could be fetched. Offers now follow the row.
- An export for a former member could have values, if the revocation was the log's last operation.
- `status` skipped its census when that was slow, and so could count no unshared value just after a write. It now waits a second, and then counts too many.
- `photo TEXT ERASABLE` was a plain column, which put personal data into the log for good. That slip is refused, as are `ERASABLE BLOB` and a generated column.
- In TypeScript, `putValue({name: "Ana"})` stored the text `[object Object]`.

## An author's values in a group that it has left

The author cannot see the delete, and must go by a peer's word, though its copy may be the only one.

| whose word begins the wait | |
| --- | --- |
| nobody's, as before | a volunteer who moves keeps every diagnosis that she typed, for good |
| any reader's | any stolen phone of the group could destroy a last copy |
| the author's sponsor's | safe, since a sponsor can cancel the row anyway, but phones seldom link to their sponsors |
| that of a peer which may read every group (chosen) | a stolen hub can destroy a last copy, if no honest holder is met in 14 days |

These were weighed by argument. Only the last was built, and [it was taken out again](last-copies-of-values.md).

## Phones fetch for each other

A request that is passed on fills every cache in the group. A relay that stores nothing cannot verify what it passes on, and would hold up its link's answers, which come in order. Neither was built.
The asker sends one peer at a time on an errand, which goes no further. In a test with three possible carriers, one carried the photo. A silent liar delays the next errand by 8 s, and a second for each 16 KiB.
A hub sends errands only when a client asks it for the value, so each phone must still meet a hub.

## Each call through each interface

Milliseconds to store and then to read a value that is here, the best of three on a busy server. The command was timed once.

| | 200 bytes | 3 MB | 32 MiB |
| --- | --- | --- | --- |
| Go | 0.3, 0.01 | 12, 5 | 110, 60 |
| Go, encrypted | 0.4, 0.02 | 28, 16 | 229, 201 |
| the phones' binding, called from Go | 0.4, 0.01 | 11, 4 | 111, 55 |
| HTTP | 1.3, 0.3 | 15, 7 | 162, 92 |
| TypeScript | 3.2, 2.1 | 23, 23 | 189, 144 |
| the command, with `serve` | 17, 45 | 32, 39 | 202, 155 |
| the command, without | 113, 73 | 101, 102 | 241, 158 |

The worst gap was none of these. A read of an unknown handle took 1.1 to 2 s: see [the index](index-of-handles.md). Sizing the buffer of an upload in advance gained nothing that showed through the noise.

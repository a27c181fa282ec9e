# A replica in a browser

Nobody could put Tidewatch on a phone. A spike had shown that the engine runs in a Worker, at 1,950 operations a second, with 9.4 MB of
download, up to 570 MB of memory, and calls that waited up to 28 s. The bars were 4,000 a second, 10 MB, 250 MB, a start in 2 s and calls within 200 ms.

The trials below are **single runs** of headless Chromium on a server with a load of 10 to 50 on its 32 cores. Each joins a group of 135,600 operations, root included.
Rates of similar builds varied from 2,400 to 3,700 a second, so no difference in rate here means anything. [docs/browser.md](../docs/browser.md) has the final figures.

## Tunnels

The spike had a gateway that copied bytes to the TCP port, and hid callers' addresses from the lobby. Instead `sock.Conn` now wraps any stream, so a tunnel gets
the same handshake, meter, slots and discovery. One byte tells a WebSocket from libp2p.

- A page cannot stop reading a WebSocket, so a peer could fill its memory. `WebSocketStream` can, but not every browser has it. Receipts work in all.
- The design derived WebTransport's certificate from the laptop's public key and the week. That key is no secret, so the week alone is as good.
- libp2p's own transports for these need addresses of their own kinds, and so a new ticket. They were not tried.
- The command grew from 54.6 to 59.2 MB, with other work of the same day included.

## Files

Files have numbers, and a table names them. The spike wrote the table to two slots in turn. If the newer slot rots, that design goes back to the
older one, and deletes the latest files as strays. So both copies are written each time, for one more flush at each change of names.

## One thread

Waits in milliseconds during the join, as median, 90th percentile and longest. Each row adds to the one before.

| | status | query |
| --- | --- | --- |
| yield at disk calls and in SQLite's callback; every waiter wakes at once | 1,027, 1,671, 2,094 | 101, 453, 760 |
| also in verifying, hashing and admitting | 1,063, 2,979, 8,047 | 48, 175, 258 |
| one waiter a turn, a longer turn for a call, smaller batches, and a status that hardly waits for the tables | 54, 409, 2,535 | 37, 82, 202 |
| checkpoints at 4 MB | 72, 585, 1,989 | 47, 124, 316 |

The third row's changes were not measured apart. More yields made the status worse at first. The likely reason is that the first goroutine to wake used the whole
turn, and the holder of the step's lock crawled. The median of a second was no matter of scheduling: the status waits that long for the tables by design.

Timing its parts showed what is left. The status waits up to 380 ms for the step's lock while a commit hashes grants. Then it computes the state hash of all rows that
have come since the last time, for up to 1.5 s, taking turns with the verifier. So hashing now has longer turns. To meet the bar, the status needs a form without a hash.

The spike's `Close` hung once. It has not hung here, and its cause is still unknown. The page stops the Worker if closing takes ten seconds, which loses nothing.

A start just after an abrupt stop took 8 to 12 s, mostly to fold rows again. Closer checkpoints of the log did not cure that. With the tables checkpointed at 4 MB in place of 32, and
no JavaScript object made in Go for each read, which was about 15% of that start's profile, it took 3.6 s.

## Memory, and a wrong turn

| resident MB | `compileStreaming` | `compile` of a buffer |
| --- | --- | --- |
| a blank page | 158 | 158 |
| with the engine compiled | 316 | 259 |
| running, with no database | 393 | 332 |
| the peak of a later start, with the database | 351, 377 | 584, 639 |
| that start's seconds | 1.4, 1.5 | 2.8, 4.9 |
| and its processor's seconds | 2.6, 2.7 | 11.9, 15.0 |

The buffer looked better on an empty replica, and e629b4ca has it. Later starts were much worse. The engine also changed between those runs, but only a streamed module's optimized code
is cached, and optimizing SQLite's huge functions again would explain both the time and the peak. So streaming is back.

250 MB looked out of reach. The blank page, one copy of the module and its 25 MB of data already make 242. Go's own memory peaked at 104 to 144 MB.

## Speed and download

Field arithmetic for signatures is a third of a join, since WebAssembly has no wide multiplication, and the library builds each from four narrow ones. The runtime takes 10%, software AES for the
state hash 8 to 10%, SHA-256 5% and SQLite 3 to 5%. Limbs of 26 bits might save a fifth of the whole, by a count of instructions. That would be a second implementation of what decides validity, so it was not written.

Three runs up to e629b4ca, with turns and without, reached 3,200 to 3,700 operations a second, and one before them 2,600. No later run passed 2,900. Whether closer checkpoints, other changes to the engine or the
machine's load cost that is not known: the builds were never run alternately on a quiet machine.

At 61.5 MB, Brotli gave 9,997,632 bytes. Leaving out metrics, profiles, libSQL, the console and mDNS took the module to 58.8 MB, and the download to 9,633,898 bytes.

## A second pass

[Rewriting the module](browser-module.md) halved the peak. The trials below are again single joins on a busy machine, where the same build's time varied by a third.
On a quiet machine the build described above made 3,510 to 3,690 operations a second, as the earlier ones had. So the suspected regression was probably load.

### Calls

Timing the status's parts showed that it waited several times: for the step's lock, for the hash, for the alerts, and in its queries for names and values. After each wait it queued behind every goroutine of the
catch-up, which kept starting new batches. A status without a hash would have cured only one of these. The rule is now that **work which has begun takes short turns, and no batch begins while a call is in progress.**
A call has that right for 200 ms, since it may be waiting for the sync itself. This replaced the two lengths of turn.

| the status's wait in ms; each row adds to the one before | median | 90th percentile | longest |
| --- | --- | --- | --- |
| before | 78 | 409 | 1,182 |
| an eighth as many rows left unhashed, two batches ahead in place of six, and smaller windows | 139 | 308 | 863 |
| the rule | 68 | 138 | 335 |
| a save admits grants for 6 ms in place of 50 (at a lower load) | 47 | 113 | 318 |
| the alerts are awaited for 31 ms in place of 250 (four runs) | 52 to 61 | 104 to 122 | 154 to 266 |

The longest is now usually the first, whose code has yet to be compiled, or one that meets the hashing of thousands of grants. A flush also stops the one thread: on a very busy disk, one call waited 6 s.
While a device that had joined fetched 25,000 operations, its 36 writes took 3 to 85 ms.

### Signatures

The field's multiplication was a third of a join. Go's WebAssembly backend reads `binary.LittleEndian.Uint64` a byte at a time, and has 16 integer registers. The count of instructions had missed both.

| one multiplication, as a share of the library's time beside it (100 to 160 ns) | |
| --- | --- |
| nine limbs of 29 bits, read through `encoding/binary` | 1.7 |
| the same, read as words | 0.8 |
| the same, as a loop over rows | 1.1 |
| eight limbs of 32 bits, as a loop | 0.7 to 0.9 |
| **the same, unrolled** | 0.6 |

The last took the Worker from 33.6 to 30.2 s by itself, though the slower run was also being profiled. It replaces only the product of two numbers, which a test compares with the library's.
Fiat-crypto's proven code was the first choice, but could not be obtained. Verifying in a second Worker would take a third of the work off this thread, but needs a second module in memory, so it was not built.
What is left: signatures 31%, AES for the state hash 8%, Go's runtime 8%, flushes 6% and SHA-256 5%.

### Go's heap

The smaller windows and fewer batches took the engine's memory from 142 to 121 MB, and a smaller cache of the log's entries from 119 to 109. Collecting at 20% of garbage in place of 40% gave 97 MB, for 4% more time, and was not kept.

### Absent peers

In a long run among liars, a browser stopped making links. Chromium remembers each failed WebTransport handshake of a page, and doubles its delay of all later ones.
In a bare page the tenth attempt waited 3.7 s, and every later one outlasted our four seconds, and so failed too. A replica calls an absent peer every two seconds, so a minute out of reach shut it out for as long as it kept calling.
The Worker now allows itself ten failures in five minutes, of which two are kept for addresses that have not failed. Waiting out the delays would allow more attempts, but each would be slow.

### A browser as a founder

Whoever names a founder has only its public key, and perhaps no replica. Remembering which peers came through a tunnel would protect only the laptop that they called.
So a browser draws keys until ten chosen bits are zero, which takes a few tenths of a second, and other devices avoid such keys. One older key in 1,024 has the mark by chance, and the refusal says to make another.

## As last measured

The engine is about 60 MB, and downloads as about 9 MB with Brotli at its best (`-q 11 -w 24`), or 13 MB with gzip.

`go test ./e2e/browser -run - -bench Join -benchtime 1x` has a browser join a group of 135,600 operations, root included, over loopback. Expect a phone to be slower.

| three runs at fbdf0a4a, by WebSocket, on an idle 32-core EPYC | best | worst | the aim |
| --- | --- | --- | --- |
| operations a second | 5,160 | 4,040 | 4,000 |
| a call's wait during the join, median | 27 ms | 33 ms | |
| the same, p99 | 158 ms | 195 ms | |
| the same, longest | 368 ms | 607 ms | 200 ms: **missed** |
| the page's peak memory, of which a blank page takes about 160 | 373 MB | 385 MB | 250 MB: **missed** |
| the memory that no other process shares, sampled | 255 MB | 262 MB | |
| a later start, to the first rows | 1.3 s | 1.6 s | 2 s |
| the same after a kill | 1.4 s | 1.5 s | |

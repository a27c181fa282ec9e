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

250 MB is out of reach. The blank page, one copy of the module and its 25 MB of data already make 242. Go's own memory peaked at 104 to 144 MB.

## Speed and download

Field arithmetic for signatures is a third of a join, since WebAssembly has no wide multiplication, and the library builds each from four narrow ones. The runtime takes 10%, software AES for the
state hash 8 to 10%, SHA-256 5% and SQLite 3 to 5%. Limbs of 26 bits might save a fifth of the whole, by a count of instructions. That would be a second implementation of what decides validity, so it was not written.

Three runs up to e629b4ca, with turns and without, reached 3,200 to 3,700 operations a second, and one before them 2,600. No later run passed 2,900. Whether closer checkpoints, other changes to the engine or the
machine's load cost that is not known: the builds were never run alternately on a quiet machine.

At 61.5 MB, Brotli gave 9,997,632 bytes. Leaving out metrics, profiles, libSQL, the console and mDNS took the module to 58.8 MB, and the download to 9,633,898 bytes.

# What code does after a failed read

**The problem.** The outside check once found "index out of range" in an HTTP handler, on a replica with a damaged log, and kept only 150 characters of the panic. Two more crashes of that kind were then found on real processes.
The log's look-ups and the fold's queries both gave zeros after a failure, and the error was looked at later. Code in between could index by those zeros.

**Why the earlier test missed them.** `TestAFailedReadOfTheLogIsNeverTakenForAnAnswer` failed reads of the disk. But its log fitted in the caches, so after the first few reads no look-up could fail. In a log of millions, any can.

**The searches.** A log can now be opened without caches. A call then makes thousands of reads, and a trial for each would take too long.
So `disktest.Saboteur` names a read by its stack, and by whether that stack is reading for the first, second, fourth or eighth time, and so on. That name does not depend on how goroutines take turns.

| test | what it runs | faults | what it found |
| --- | --- | --- | --- |
| `TestEachReadOfAFoldMayFailOrBeCancelled`, in store/tables | advances, speculations, past views and lists of conflicts, on random histories | a read of either file fails, or the context ends | [second-revoker-crashes-replica](bugs/fixed/second-revoker-crashes-replica.md) |
| `TestNoFailedOrInterruptedReadCausesAPanicOrAWrongAnswer`, in node | 43 kinds of call, with starts, alerts, saves and sync in both directions | one read fails, all later ones fail, or the caller hangs up | [revoked-device-crashes-on-damage](bugs/fixed/revoked-device-crashes-on-damage.md), and a panic and a wrong answer of [failed-read-panics](bugs/fixed/failed-read-panics.md) |
| `TestNoFailedReadOfTheLogCausesAPanicOrASave`, in core/ledger | appending, foreseeing, explaining, past views, writing and planning, on random histories | one read fails, or all later ones | a panic and a hang of [failed-read-panics](bugs/fixed/failed-read-panics.md) |

CI takes an even sample of the sites. `go test ./internal/node -run TestNoFailedOrInterrupted -read-trials 0` takes them all, in about five minutes of one core. That includes the sweep and the backup of erasable values, an inviter's side of a ticket, and the drop of a group. A joiner's side is in no search.

**The cures.**

| option | outcome |
| --- | --- |
| Unwind at the first error | Chosen for the tables. Their work already ran under one guard, holds no lock, and is thrown away after any error |
| The same for the log | Not built. Its readers run under the node's locks, on many goroutines, and a save must roll back in order |
| Give each look-up an error | Not built. There are hundreds of callers, most of them for each parent of each operation |
| Recover from any panic once the log has failed | Not built. It would hide other bugs, leave locks held, and end no loop |
| Keep the zeros, and mend each place that the searches find | Chosen for the log |

**A wrong guess.** Reading had suspected `Replica.Explain` and `addBookmarks`. Neither panicked at any site.

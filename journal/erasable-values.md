# Erasable values

## The problem

An evacuee was deleted, and an observer who was enrolled later read her diagnosis with `history`. A photo of 3 MB, cut into rows, spent a volunteer's allowance and stayed on every phone.

## The rows decide

A row holds a salted hash, and the bytes are a file. One rule drives all else: a replica seeks what its rows name, and erases what they have long not named.

**Finding the handles.** An index kept by the fold would be exact and cheap, but would put a cost and a risk into every database's hottest code. A *census* instead scans a snapshot's merge state,
which also gives the write that set each cell, and so whose quota pays. It runs only if new records of the log contain `tv1.`, or verdicts have changed, and then rests twenty times as long as it took.
A *sweep* also reads the conflicts. With 3,000 rows both together took 70 ms. With 303,000 they took 2.2 to 2.7 s, of which the sweep took 1.9 to 2.1. [An index of mentions](index-of-handles.md) has since replaced the scans.

**The handle is text, with a tag of its group.** The first design had a blob, with the group inside the hash. But nobody could then tell from a row that a handle was another group's.
A liar's copy could have kept an erased value alive on hubs, and an app that forgot the group would have lost its photo in silence after 14 days. With the tag, the copy names nothing and the mistake is refused.

**Who pays.** A signature in the value would charge its maker, so a thief could pin a victim's quota by naming her old values. The writer of the cell pays instead, and goes on paying until the value is erased.

**Settings are remembered,** since otherwise a short command with the default of 14 days would erase what `serve --erase-after 1440h` was keeping.

## The clock

`erasure/model_test.go` runs the real countdown on a hub and three phones, with deletions, revocations, sleep, crashes, lost rows, wrong clocks and a liar. It was written straight after the countdown, and not before it.
The design passed 20,000 seeds. Each simpler one fails:

| design | first failing seed | what breaks |
| --- | --- | --- |
| go by the calendar, as first planned | 0 | erased after 5 days |
| go by own running time | 0 | a phone keeps the value too long |
| believe a peer's running time against the calendar | 0 | a liar has it erased early |
| count a peer's time before syncing | 16 | a phone wakes and erases, though a revocation has brought the row back |
| erase while rows are missing | 1 | a damaged log loses a live value |
| keep a wait going while the value is named again | 0 | erased after 9 days |
| credit a peer's time from before the wait | 40 | erased after 12 days |

The last was the first idea: one odometer that catches up after each sleep. A phone that wakes, sees a deletion and then hears the hub would credit its whole sleep to that deletion.
So readings belong to a cohort of values, and begin after its wait does. The model has no conflicts, groups or quotas. A device with both a wrong clock and a liar [came later](last-copies-of-values.md#wrong-clocks).

## What went wrong

- **`contents()` left values in `tables.db`.** A sort of over 4 MiB spills into that file's free pages, where no erasure looks. A test found the text there. Such a query now sorts in memory.
- **A member who was revoked in one group could still fetch its values.** The engine counts that group as readable, up to the revocation. A value has no place in the history, so only a right without an end counts now.
  This was found by reading.
- **It could also fetch what was stored in the half second after its revocation.** The keeper polled its peers' rights, and offered each new handle by the last poll. An independent check ran a device that asked for every handle that it heard of.
  In four runs of four it got nine or ten of twelve values that the hub had stored after showing the revocation. Rights are now looked up again whenever the shown generation has changed, and it got none in four runs.
  A key that the log does not know, and that reads by credentials alone, still loses its values only at the engine's next step.
- **An import skipped a stranded write's value,** since only sweeps read conflicts. An import now sweeps first.
- **A phone that ran for ten seconds never erased,** since it swept before it had heard the hub. Sweeps now come at 1, 3 and 7 seconds after a start.
- **An import into a device with no grant stored no values, and said nothing.** Such a device shows no group's rows. The report now counts what was skipped.
- **Values that a courier had imported from a file never reached the hub.** `sync` waited only for the device's own values, and ended before the hub could ask. Repeating it for 25 seconds did not help.
  Without `serve`, it now stays until no value has moved for two seconds, which every sync of a device that holds values pays.
  Counting imported values as unshared would be exact, and was not built: a restored backup would have to offer each of its values, at 160 a second.

[A check from outside](checking-values.md) found more.

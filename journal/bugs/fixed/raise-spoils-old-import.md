# raise-spoils-old-import: the standard raise kept a file of the first release from counting as whole

**Status:** fixed.

**Found by.** The outside check, with `run -replicas 4 -rate 30 -deliveries 1 -groups -rules 1 -seed 3706` at 369cd44b. No release had the bug.

**How it showed.** After a slow disk, a failing fsync and a crash, a copy of one replica's folder refused an export, with "the folder has only a part of the database". The replica had never been restored, and lost nothing.
The faults only chose the moment. From the start of that run, no replica had finished the first download of its group, so none ever said `synced`. Such a replica notes the heads that each peer states. A crash before those heads were saved left the notes in the folder, and a copy heeds them.

A user would have met two things:

- A device that was filled from the first release's export was never synced in a group that the file left empty, until it met a whole follower.
- If the import of such a file was cut short, a second import of the same file left the folder refusing all reads, with or without groups.

**Cause.** A file with no statement fills a folder if the file has every operation of the log, which `endUnstated` in internal/node/imported.go judges by counting. Every import, finished or not, also saves [the standard raise](../../standard-raise.md). No earlier build's file has that operation, so the count was always one short.

**Fix.** The raise is left out of the comparison, since every device makes it by itself. The same holds for a file with a statement, whose heads are compared with the log's.

**Wrong guesses.** The faults suggested that the journal had taken a failed fsync for a loss, or that a peer's note had passed for a rollback. Neither had happened. Printing the floor of a replica with no fault showed the cause at once.

**Test.** Without the fix, `TestAnOldFileFillsAGroupThatIsEmpty` gets the check's refusal, and is never synced. `TestAnOldFileFinishesItsOwnImportThatWasCutShort` fails with "it does not answer".
`TestAnOldFileThatLacksOneOperationFinishesNoImport` sees that the raise is not counted twice.

**What it hid.** The check's liars wait for a synced replica. So with `-groups -rules 1` and no released build, they had made no attack, and the run had not said so. The check now fails such a run.

# damaged-genesis-blocks-start: after damage to the log's first save, the replica did not start

**Status:** fixed.

**How it showed.** Every start said that the folder holds no database, until somebody gave `--db`.

**Cause.** Only the log knew which database the folder held, and the cut left it empty.

**Fix.** The file `database-id` is written when a folder first holds a database, and is read if the log is empty.

**Test.** `TestAReplicaStartsAfterDamageToItsGenesis` in repair_test.go. It fails without the fix with "the folder holds no database". The first reproduction now passes.

**Cost.** One more file.

**Attempts to break it.** An independent check ran the flips of [repair-by-import-never-ends](repair-by-import-never-ends.md), and made the first sector of a large log, and the only one of a small log, unreadable. The replica started each time without `--db`.

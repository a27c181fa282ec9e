# value-imitates-log-frame: a crafted value in a torn write kept a replica unsynced for good

**Status:** fixed.

**How it showed.** A BLOB held frames of another database's log, with checksums for the place where it would lie. A power cut tore its save, and the replica was never synced again.

**Cause.** The search for good frames looks inside a torn one. A record that stands alone was salvaged unchecked, and set the salvage file's database, so that file could never be imported.

**Fix.** Such a record is salvaged only if it is a well signed operation of this database. The torn write is still taken for damage, so the replica reports a repair until it has caught up with a peer. A secret in the checksums would prevent that too, but damage to the secret would then lose the whole log.

**Test.** `TestAValueInATornWriteCannotKeepAReplicaUnsynced` in internal/node/repair_test.go. Without the fix the victim is never synced. The first reproduction now passes.

**Cost.** None known.

**Attempts to break it.** An independent check put a member's own well signed operation of the same database in the value, with its parent withheld. The victim took it for its own: [imitation-passes-for-own-write](imitation-passes-for-own-write.md).

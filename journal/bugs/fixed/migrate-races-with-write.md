# migrate-races-with-write: on one device, a migration hid rows that were written and answered just before it

**Status:** fixed.

**Found by.** An independent check of the core promises, on real processes.

**How it showed.** A migration added a `UNIQUE` or tightened a `CHECK` while another client inserted a row. Both were answered with success, and the row did not show.

**Cause.** A migration was vetted against a snapshot and saved later, and took no part in the lock that makes a device's transactions serial.

**Fix.** It holds the write lock from before the vetting until it shows, as a schema change in SQL does. If another founder's schema change arrives meanwhile, it is vetted again.

**Test.** `TestAMigrationHidesNoWriteThatRacesWithIt` and `TestAMigrationIsVettedAgainstTheWritesBeforeIt` in migration_test.go. The second vetting has no test.

**Cost.** Local writes wait while a migration is vetted, which can take a scan of a table. A migration waits for an open transaction that has written.

**Attempts to break it.** An independent check raced 40 migrations against quick writes, slow writes and open libSQL transactions while another founder changed the schema, and no answered row was hidden. A proposal that is drafted before such a write and submitted after it still hides the row with no warning, as it did before the fix.

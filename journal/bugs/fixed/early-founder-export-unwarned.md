# early-founder-export-unwarned: a founder that was restored from a backup older than its first grant wrote with no warning

**Status:** fixed.

**Found by.** An independent check of the operator's tools, on real processes.

**How it showed.** A founder made its backup before it had invited anyone. Restored from its key and that file, `sql INSERT` printed no warning, and forked the key.

**Cause.** The fix of [founder-restore-writes-unwarned](founder-restore-writes-unwarned.md) warned only if the log showed another member. That a backup shows none says nothing of later ones.

**Fix.** Any folder that is restored from an export may lack its own writes. Its commands warn, and `serve` waits, until it has caught up or has been started with `--accept-old-disk`.

**Test.** `TestAFounderThatIsRestoredFromAnExportIsPartlyRestored` in catchup_test.go fails without the fix with "is not partly restored". It used to demand the opposite of such a backup.

**Cost.** Availability: the owner of a database with one device needs `--accept-old-disk` once after a restore from an export.

**Attempts to break it.** An independent check restored a lone founder. Each command warned and `serve` waited, and one run with `--accept-old-disk`, during which the file was imported, ended that. A lone copied folder that is served with `--follow` answered at its first start, and waited at its second.

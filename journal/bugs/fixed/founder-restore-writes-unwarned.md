# founder-restore-writes-unwarned: a founder that was restored from an export wrote with no warning

**Status:** fixed.

**Found by.** An independent check of the operator's tools, on real processes.

**How it showed.** `import` and then `sql INSERT`, in a folder with only the founder's key, printed no warning and forked that key. A member that had joined by ticket was warned.

**Cause.** A restored folder counted as one that may lack its own writes only if it knew of a peer, and a founder has no `joined.json` to name one.

**Fix.** It also counts so if the log shows another founder, or a grant that this device has made to another key.

**Test.** `TestAFounderThatIsRestoredFromAnExportIsPartlyRestored` in catchup_test.go fails without the fix.

**Cost.** Such a folder warns before each command's first write, until it has synced or has been started with `--accept-old-disk`.

**Attempts to break it.** An independent check restored a backup from before the first grant: [early-founder-export-unwarned](early-founder-export-unwarned.md).

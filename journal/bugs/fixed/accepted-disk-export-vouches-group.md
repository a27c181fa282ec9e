# accepted-disk-export-vouches-group: an export that was made under `--accept-old-disk` called a group empty that its writer had never fetched

**Status:** fixed.

**Found by.** An independent check of earlier fixes, on real processes.

**How it showed.** A hub had only heard of the east, and ran with `--accept-old-disk` when it exported for the founder. The founder, who gave no such flag, took the east for empty, and a stricter policy cancelled its three settled rows with no warning.

**Cause.** Under the flag the ledger is not told which groups are unfetched, and an export took its list of lacked groups from the ledger alone.

**Fix.** An export names those groups under the flag too (`lackedBy` in internal/node/fill.go).

**Test.** `TestAcceptOldDiskDoesNotChangeWhatAnExportSaysItLacks` in drop_test.go fails without the fix, since the policy change goes through.

**Cost.** None. The flag still completes a download that was begun, and a dropped group once that is synced, so an export does not name those.

**Attempts to break it.** An independent check reran the first case, and the rows stayed. A download that the flag has completed is still exported as whole: [accepted-part-exported-as-whole](accepted-part-exported-as-whole.md).

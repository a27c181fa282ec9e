# others-file-fetches-old-group: a file that was made for another device's holdings counts as fetching a group

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [refused-file-fetches-old-group](refused-file-fetches-old-group.md), on real processes.

**How it showed.** A second founder held an old south, and was rightly refused a revocation. It imported a file that a member had made for the first founder's holdings. Its one write built only on the old row, so nothing was refused.
`revoke --keep-all` then cancelled three settled rows with no warning, though the file's writer had them all.

**Cause.** `noteImported` in internal/node/fill.go did not ask whose holdings a file was made for.

**Fix.** The end mark names the key for whose holdings the file was made. A file that leaves something out, and does not name the importer, leaves its unfetched groups unfetched.

**Test.** `TestAFileForAnothersHoldingsFetchesNoGroup` in drop_test.go fails without the fix, since the revocation goes through.

**Cost.** Format: a sixth kind of note in an export. Availability: where one file is passed to several devices, the others need a sync, a whole export, or a file for their own holdings that has something of the group.
A group that was opened after the device had had them all still counts as fetched once any of its work arrives, by any file.

**Attempts to break it.** An independent check reran the first case, and no row was lost. A second founder could still revoke after a first file that was made for another empty device, and after a shared file that brought a new group.

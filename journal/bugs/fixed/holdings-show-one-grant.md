# holdings-show-one-grant: an export for a member of two groups silently left out the second

**Status:** fixed.

**Found by.** An independent check of groups and access, by reading and then on real processes.

**How it showed.** A volunteer of the south was offline, and wrote there. Another device was enrolled in the north, and then in the south. The volunteer exported for that device's holdings, and the file brought nothing.

**Cause.** Holdings showed only the device's earliest grant. The exporter had not heard of the other, and so left that group out.

**Fix.** Holdings show the device's grant in each of its groups, and the spare grants that a link would be shown. The exporter checks them as before.

**Test.** `TestAnExportHasEveryGroupThatTheHoldingsShowAGrantIn` in filling_by_file_test.go fails without the fix, since the row does not arrive.

**Cost.** Holdings are larger, and show their reader the operations that made those grants, as a link shows a member. They may have 4,096 credentials, where it was 256. Grants beyond 256 KiB are still not shown, so that holdings fit in a request. An exporter that has not heard of such a grant leaves its group out.

**Attempts to break it.** An independent check gave a device 300 groups, one grant at a time. Its holdings took 206 KB, and an exporter that had heard of none of them gave it the last group's row. A member of another group gave it nothing of that group.

# full-disk-fails-sorted-reads: on a full disk, a query that sorts a few megabytes fails

**Status:** fixed.

**Found by.** An independent check of full disks, at d1b82ab3.

**How it showed.** `ORDER BY` over 40,000 rows gave `disk_full`.

**Cause.** A failure to spill a query's pages was returned, though the pages were still in memory.

**Fix.** While the disk is full, a query's or a past view's pages stay in memory, up to 128 MiB for each file.

**Cost.** That memory.

**Test.** `TestAQuerySortsOnAFullDisk` in internal/store/pages.

**An independent try at breaking it.** Four sorts on a small disk, before, while and after it was filled; three gave the same answers throughout, and one of over 128 MiB failed with disk_full.

# output-replaces-zeroed-backup: `value get` replaced a small backup whose first 4 KiB were zero

**Status:** fixed.

**Found by** an independent check with faults of disks.

**How it showed.** The file still had photos, and was replaced with no word.

**Cause.** All the marks of an export were among its operations, which the zeros covered.

**Fix.** A value's entry is a mark too. So is a first sector of zeros, in a file that ends as the values do.

**Test.** `TestNoOutputReplacesABackupThatHasLostAllButItsValues`, in internal/cli.

**Cost.** Another file of that shape is not replaced either, and the message says to name another.

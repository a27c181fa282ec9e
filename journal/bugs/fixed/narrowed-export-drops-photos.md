# narrowed-export-drops-photos: after `--follow`, `export` replaced the backup that had the left group's photos

**Status:** fixed.

**Found by** an independent check of backups.

**How it showed.** A backup of 201,678 bytes became 1,325, with no warning.

**Cause.** The command took `not_found` for an erasure, and the values of a left group get that answer too.

**Fix.** [The rule](../../custody-of-values.md): the new file itself lists what the device has erased, and only for groups whose rows are whole there.

**Test.** internal/cli/testdata/values.txtar.

**Cost.** None.

**An independent try at breaking it.** An export after the left group's photo was handed over; the old file was kept.

**The script that first showed it** now fails in its set-up, and no right product could pass it unchanged. It reads the restored folder with no peer in reach, and a restored folder must then wait, since it may lack later writes. With `--accept-old-disk` added at that step, the script and its control both get the photo.

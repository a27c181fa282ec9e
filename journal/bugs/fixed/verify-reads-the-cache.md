# verify-reads-the-cache: `verify` and the background pass read the system's copy of the log, and not the disk

**Status:** fixed.

**Found by** an independent check of damage.

**How it showed.** A bit was flipped below the cache in `ops.log`. `verify` said that all was well, and after a reboot the folder was damaged. [Values](values-are-verified-in-the-cache.md) had the same fault.

**Cause.** Both used plain reads.

**Fix.** `verify` first has the system forget its copies of the log, the index and the tables. The background pass does so for the first two at the start of each whole pass. Doing it for every stretch would empty a busy hub's cache every ten seconds. Only Linux is asked to forget.

**Test.** `TestVerifyReadsTheDiskAndNotItsCache` in internal/node.

**Cost.** Those files are read from the disk again after a `verify`, and the log about once a day.

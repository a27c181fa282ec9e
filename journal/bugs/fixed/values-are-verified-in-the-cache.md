# values-are-verified-in-the-cache: `verify`, and a keeper that confirmed a value, read the system's cache and not the disk

**Status:** fixed.

**Found by** an independent check of damage.

**How it showed.** A bit was flipped below the cache in a keeper's copy. The phone's wipe was confirmed, and the photo was gone after the keeper's next boot.

**Cause.** Both used plain reads.

**Fix.** Both first have the system forget its copy of the file. An audit on a new link does not, since nothing is deleted on its answer.

**Test.** `TestAKeeperAndVerifyReadTheDiskAndNotItsCache` in internal/values.

**Cost.** Those reads go to the disk.

# accepted-part-exported-as-whole: a part of a group that one owner has accepted passes for the whole on other devices

**Status:** fixed. It is what the fix of [accepted-disk-export-vouches-group](accepted-disk-export-vouches-group.md) leaves, and no fix caused it.

**Found by.** The author of that fix, by reasoning. An independent check showed it on real processes.

**How it showed.** A hub's first import was cut at 73 of the south's 150 rows. It was served once with `--accept-old-disk`, and exported for a second founder, who gave no such flag.
That one answered with 73 rows, and its `revoke --keep-all` cancelled the other 77 with no warning.

**Cause.** Under the flag, `recallFill` in internal/node/fill.go records every group that was begun as whole, and exports go by that record.

**What was tried before the fix.** A fix for the cancelled rows was built, and is in. An accepted part stays unfetched (`Old`), so exports name it as lacked, and the independent check's revocation is refused. `TestAPartThatWasAcceptedIsNotFetched` in drop_test.go fails without that.
It costs availability: a later run of the same folder without the flag refuses such revocations and stricter policies too, until it has synced the group or imported a follower's export.
The importer still answers from the part, with `"synced": false`. And a device that syncs with the accepting one over a link counts the group as fetched, as it does with any follower that is out of date.
To make either wait was only reasoned. The flag is the only way out of [lost-source-leaves-members-waiting](lost-source-leaves-members-waiting.md), where other devices must take the part for the whole.

**Fix.** Accepting an old disk only ends the wait. What is missing stays in [the floor](../../the-floor.md), and every export begins with a statement of it.

**Test.** `TestAPartThatWasAcceptedIsNotExportedAsWhole` in internal/testing/acceptance/catchup/parts_test.go. It failed before the fix.

**Attempts to break it.** An independent check found the revocation refused on the accepting device, also after its part had come back by its own export and through another device. A sync or a follower's file allowed it again. A founder that was restored from a whole export and accepted could revoke at once.

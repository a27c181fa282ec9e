# accepted-part-exported-as-whole: a part of a group that one owner has accepted passes for the whole on other devices

**Status:** open. It is what the fix of [accepted-disk-export-vouches-group](accepted-disk-export-vouches-group.md) leaves, and no fix caused it.

**Found by.** The author of that fix, by reasoning. A tester showed it on real processes.

**How it showed.** A hub's first import was cut at 73 of the south's 150 rows. It was served once with `--accept-old-disk`, and exported for a second founder, who gave no such flag.
That one answered with 73 rows, and its `revoke --keep-all` cancelled the other 77 with no warning.

**Cause.** Under the flag, `recallFill` in internal/node/fill.go records every group that was begun as whole, and exports go by that record.

**What was tried.** No fix was built, for lack of time. The flag is also the only way out of [lost-source-leaves-members-waiting](lost-source-leaves-members-waiting.md), where other devices must take the part for the whole. They could answer from it, and still count the group as unfetched.

**Test.** `TestBugAPartThatWasAcceptedIsExportedAsWhole` in bug_part_passes_for_whole_test.go is expected to fail.

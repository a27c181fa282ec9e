# retype-recounts-unheard: a writer was no longer told when a retyped row left its addition out

**Status:** fixed.

**How it showed.** A volunteer who is offline adds to a shelter's water. Meanwhile the shelter is closed and opened again, and somebody enters water there. Her addition does not count, and she got no `overwritten` line. At b834b71 she did.

**Cause.** Since [the new rule for stamps](../../stamps-and-theft.md), such an insert adds, and only the fold makes a recount of it. The watch for overwritten writes reads the log, and looked for recounts alone.

**Fix.** The watch takes a later insert whose cause holds as a recount of this device's counts, unless they belong to an insert for the same cascade, or were added once the device held that cascade.
It does not look again when only the verdict on an operation in the cause changes.

**Test.** `TestAWriterHearsThatARetypedRowHasLeftItsAdditionOut` in theft_test.go. It fails without the fix with `she is told of 0 deliveries, and has lost 2`. Its other cases hold that nobody is told of an addition that counts.

**Cost.** None known.

**Attempts to break it.** An independent check ran two cascades in a row, with groups and without, and an addition to a row that had been retyped once already. The writer was told of just the additions that were left out.
With an addition between two concurrent inserts, she is told only if the later insert arrives first. That is true when it is said, and is not taken back when the earlier one makes her addition count again.
Reviving the delete in a cause gave a resumed stream no line, which was [revived-cascade-unheard](revived-cascade-unheard.md).

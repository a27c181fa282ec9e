# thiefs-clock-fakes-cause: a row that only a thief's clock had removed loses its counts and children when it is typed in again

**Status:** fixed.

**How it showed.** A volunteer's stolen key writes a shelter with a fast clock. The founder, who has seen that, deletes the shelter. Later and apart, a coordinator deletes it, enters it again and stocks 400 bottles.
The founder's delete wins by the thief's time, so the shelter and 5 bottles are typed in again. After the revocation there were 5, and not 405. Two concurrent moves of a task lost its assignment in the same way.

**Cause.** The fixes of [lifted-clock-lasts](lifted-clock-lasts.md) and [retyped-row-inherits](retyped-row-inherits.md) together. Anchors let a verdict change the order of writes, and the writer of a cause took that order as final.

**Fix.** Where a cause rests on a write that follows another only by an anchor on a third author's write, it also says that this one is live. The other write is weighed with its own anchors.

**Test.** `TestARowThatOnlyAThiefsClockRemovedComesBackWhenRetyped` in retyping_test.go. It fails without the fix with 5 bottles, and with no assignment.
`TestARetypedRowInheritsNothingThoughItsCascadeFollowedAThiefsClock` holds that no other cause rests on the thief.
`TestARowThatOnlyAThiefsClockRemovedComesBackThoughAnotherClockIsFast` fails with 5 bottles if the other write is weighed by its signed time.

**Cost.** Working out a cause reads the whole history of each row in it that has anchors.

**Attempts to break it.** An independent check gave the other write an anchor on an honest clock that was a minute fast, and lost the 400 bottles again, since that write was weighed by its signed time. The independent check mended that, and [anchors-stall-writer](anchors-stall-writer.md), which the fix had caused. Nobody has attacked those changes.

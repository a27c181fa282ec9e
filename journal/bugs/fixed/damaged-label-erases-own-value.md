# damaged-label-erases-own-value: one bad bit in a label had a device erase its own photo, in a group that it had left

**Status:** fixed.

**Found by** an independent check of values.

**How it showed.** `verify` passed, and the photo of a live row was then erased.

**Cause.** A damaged label read as the root's, where no row named the value.

**Fix.** A value whose label does not fit its handle is kept, and `verify` lists it, until a row names it and so mends the label.

**Test.** `TestADamagedLabelDoesNotEraseTheLastCopyInAGroupThatIsLeft`.

**Cost.** Such a value of a deleted row stays until the owner removes it.

**An independent try at breaking it.** An own value's label was overwritten; the value stayed and was mended, though the first sync failed.

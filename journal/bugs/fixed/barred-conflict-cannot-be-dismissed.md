# barred-conflict-cannot-be-dismissed: nobody could settle a write that a new `WITH CHECK` had barred

**Status:** fixed

**Found by** an independent check of erasable values.

**How it showed.** Every member was refused both a dismissal and an application with other values, so the conflict stayed, and kept its erasable value.

**Cause.** The marker copied the barred values, and the policies judge a marker as they would the write.

**Fix.** A marker must set its write's columns, but no rule compares the values. So a marker that the policies refuse takes the values that the settler gives. A dismissal of a barred write also tries the row's own values, and the defaults. The first guess was that this needed new rules.

**Test.** `TestAWriteThatIsBarredForItsValuesCanBeSettledByAMember`.

**Cost.** Whoever may write the row's columns may dismiss such a write. If no policy is left that lets any member write them, only a sole founder can.

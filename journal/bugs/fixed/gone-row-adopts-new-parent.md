# gone-row-adopts-new-parent: a row that outlasts a cascade points at a parent that was never saved, and the next row with that key inherits it

**Status:** fixed.

**Found by.** An independent check of the netting of row changes, on real processes.

**How it showed.** One transaction inserts Di, makes her a task's helper, deletes the task's owner, which cascades, and deletes Di. Another device has given the task to another owner, so it survives.
When someone inserts a new Di, the task shows with her as its helper.

**Cause.** The insert and the delete of Di netted to nothing, but the update was saved, naming no insert. The next Di did not count as a key that is used again, so she admitted any child.

**Fix.** The part of the fix of [netting-misses-two-cases](netting-misses-two-cases.md) that saved updates before a cascade was undone. They are now saved again, and so is the delete of such a parent.

**Test.** `TestARowThatOutlastsACascadeIsNotAdoptedByANewParent` in netting_test.go, which shows the task under the new Di without the fix.

**Cost.** The second case of [netting-misses-two-cases](netting-misses-two-cases.md) was open again for a time.

**Attempts to break it.** An independent check had the writer and another device enter Di again, in one transaction and in several, and refilled cascaded keys by an insert and by a change of key, on real processes. No row was adopted.

# same-move-doubles-counters: two devices make the same change of key, and every counter under it doubles

**Status:** fixed.

**Found by.** An independent check of the core's promises, on real processes.

**How it showed.** Two devices that are apart both correct a shelter's key. Its stock of 40 cots, which follows by `ON UPDATE CASCADE`, becomes 80.

**Cause.** A change of key is a delete and an insert, and two inserts of one key add up. Nothing said that both had brought the same counts.

**Fix.** Such an insert has a *source*, which names the insert that began the old row. Of the inserts that have one source, only the first adds to the counters, until those start afresh.
To sign the moved counts as a recount would have needed no new field, but would erase what the first device had added under the new key, and any other insert of that key.

**Test.** `TestDevicesThatMakeOneChangeOfKeyBringItsCountsOnce` in netting_test.go. The random histories that are compared with the slow model and with a plain replay now have sources too.

**Cost.** The operation format, the rules of merging and the tables' format change. A moved row that has counters takes 8 to 10 more bytes, and its writer reads its inserts.
What the later device had added under the old key is lost, like any update under that key. A row that is moved and then added to takes three of a transaction's 10,000 changes, where it took two.
The counts still add up if the devices hold different first inserts of the row, and so cannot know it for one.

**Attempts to break it.** An independent check raced random changes of key on three devices. Replicas agreed in four orders of arrival, after a revocation and its withdrawal, and after a rebuild. But the later device is not told that its additions are lost, which this fix caused, and the counts still double if both devices correct both parents of a row. A row that is moved and then added to takes three of a transaction's 10,000 changes, where it took two.
Another forged sources in 12 random histories. Replicas agreed in several orders, after a revocation, a rebuild and a withdrawal, and a revoked key's sources left nothing. But a thief's back-dated insert of the old key, which only one mover had, doubles the count for good. And 40,000 sources in one row let a member slow every write to half a second.

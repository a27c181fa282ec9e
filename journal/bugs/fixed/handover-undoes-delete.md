# handover-undoes-delete: a handover brought back a row whose delete was on its way, with no sign

**Status:** fixed, as a conflict that a person settles.

**Found by.** An independent check of the operator's tools, on real processes.

**How it showed.** An offline coordinator deleted an assignment while its volunteer's phone was replaced. The new phone kept the assignment, and no conflict was listed.

**Cause.** The delete met only the old key, and a copy was compared only with the writes that its handover had seen.

**Fix.** A copy is listed, as one with no original, while the old row has any live delete that the handover did not know as live. That leaves out a delete which hands the row to the same new key. So two concurrent handovers to different keys are both listed.

The first fix, of [revived-delete-misses-copy](revived-delete-misses-copy.md), covered only a delete beyond a cut. The wider rule is also the simpler one.

**Test.** `TestACopyIsListedOnceADeleteArrivesThatWasOnItsWay`, in internal/testing/acceptance/members.

**Cost.** A person's change of an owner in a primary key is listed in the same way.

**An independent try at breaking it.** Seven kinds of delete or edit on their way, after one handover and after two; five were listed. A delete that had not seen the row's last insert is not, and the row stays.

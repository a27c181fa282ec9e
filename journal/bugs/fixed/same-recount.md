# same-recount: somebody counted 40, and every device showed 44

**Status:** closed. No replica can tell the two meanings apart, so that statement can no longer mean a count.

**How it showed.** A device held 40 cots, counted 40 and saved that. Another device's earlier addition of 4 survived. So did one that arrived while
the recount's transaction was open, though the operation descended from it.

**Cause.** Any recount to the value that the device held wrote nothing. That was meant for an ORM that saves a whole row back, which must not erase
other devices' additions.

**Fix.** The exception is now only for a statement that saves a row back: one that replaces it, or also sets at least half of its other columns. Every
other recount is written. If a counter that was saved back is changed by something that arrives before the commit, the commit is refused (see
[unseen-overwrite](unseen-overwrite.md)). A statement that sets the whole row and means its unchanged counter as a count is, letter for letter, what
an ORM sends. No rule can serve both, so that one still leaves the counter alone, as docs/schema.md has always promised.

**Test.** `TestARecountCountsEvenIfItConfirmsTheValue` in intent_test.go fails without the fix with "[[44]], want [[40]]". The second case is "a row
saved back" in `TestATransactionIsRefusedIfWhatArrivesClashesWithIt`. The first reproduction's first case now passes. Its second took the commit to
succeed, and now stops at its refusal. The outside check and the benchmarks no longer excuse a recount that writes nothing.

**Cost.** An app that saves back less than half of a row, with a counter in it, now recounts that counter. Such a recount must pass the policies.

**What was left.** On the flood schema's supplies, `SET quantity = 40, note = 'counted'` still shows 44 after an earlier addition of 4, and so does a
`REPLACE`.

It is no longer silent. The answer to such a write says that the counter was not recounted, and how to recount it, and a retry says the same. `TestAnAnswerSaysThatACounterWasNotRecounted` in intent_test.go
fails without that. `database/sql` and libSQL's protocol have no place for a warning.

**Why no fix is possible.** Take two apps on that table, each on a device that holds 40 while another has added 4. In one, somebody counts 40 and writes a note. In the other, an ORM saves the row after its note was edited.
Both send `UPDATE supplies SET quantity = ?, note = ? WHERE ...` with the same arguments, after the same read. No replica can tell the two histories apart. docs/guarantees.md has always promised the first 40, and
docs/schema.md has always promised the second that it is saved and shows 44. A replica can do three things with the statement:

- Recount. Every ORM's save then erases other devices' additions, which loses data.
- Refuse it. No ORM could then save a row that has a counter, unless it had changed that counter.
- Leave the counter alone, as now. That loses no write of anyone else's, and counting again mends it.

The refusal was built, with an error that says to leave the counter out or to set it alone. GORM's `Save` of a row whose note had been edited then failed, on one device with no concurrent write at all.
It sends ``UPDATE `stocks` SET `quantity`=40,`note`="damp" WHERE `id` = 1``, as this bug's test does. Nor can the refusal be kept for the cases in which the two meanings differ: they differ only if there is an addition that the writer has not yet received.

A mark for "this is a count" would help only an app that uses it, and there is one already: a statement that sets the counter alone, which may be in the same transaction. A mark for "this is a saved row", with a refusal otherwise,
is the second choice for every app that lacks it. To tell a literal from an argument mends neither app above, and makes the first choice for those that spell their values out.

**Attempts to break it.** An independent check compared the documents with those before it. The fix had added the exception to
docs/guarantees.md, which made that promise weaker. The row is taken out again, and the bug is open. A recount through a view fell under the exception
even if it set nothing else: see [view-hides-counter-intent](view-hides-counter-intent.md). The refusal in the second case is right. Committing must
either show 44 after the transaction has set 40, or erase an addition that it never read.

Another independent check ran twelve transactions against the warning, and read the argument. It holds, but its way out, a statement that sets the counter alone, did not work after a `REPLACE` in the same transaction: see [recount-after-replace-lost](recount-after-replace-lost.md).

We looked again after replacing the netting, and found no flaw in the argument. The two apps send the same bytes after the same reads, and the other device's addition has reached neither, so no field of an operation could differ between them.

**As a conflict.** Under rules 2 the operation records the counter that it saved back, and at what value. If a count that it had not seen comes before it, every replica lists it as `saved_back`, and its writer hears of that. To apply it recounts. `TestACountThatLooksLikeASavedRowIsAConflict` runs both statements above, and both decisions. See [conflicts and settlements](../../conflicts-and-settlements.md).

Rules 3 could give an operation any field, and do not help: the two apps would still sign the same one.

**The remedy.** The statement did recount for every number but the device's own, which is why an app could come to rely on it. [It is now refused for all those](../../saved-rows.md), so such an app fails at its first test.
An independent check found the argument sound. A count now [has words of its own](../../recounts-say-so.md), also beside other columns: `TestOnlyARecountCanMeanACount`.

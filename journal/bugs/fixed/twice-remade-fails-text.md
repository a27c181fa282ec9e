# twice-remade-fails-text: an older trigger or view failed if two founders each dropped and made again a table or a view that it uses

**Status:** fixed.

**Found by.** Following up the note in [dropped-name-changes-hands](dropped-name-changes-hands.md), that a text fails if its table is concurrently dropped and made again. A new text is meant to fail so, since its author's table is gone. An older one outlives that, except in this case.

**How it showed.** A trigger writes to `log`. Two founders who are apart each drop `log` and create it again, as when both run one migration. After the merge the trigger refused every write with "could not be respelt". So it did if both edited a view that it reads, and an older view failed likewise. Nothing was lost.

**Cause.** The first new table keeps the name, and the text stays as it is. But the text was compared with what the second founder had seen, whose table now has a suffix.

**Fix.** A version leaves the original alone if it repeats a drop, or if its table or view has lost the name to one that the original has (`prefers` in internal/core/schema/original.go). The author of that one knew of the text too. All that the original uses must still exist: a first attempt without that condition let one founder's `*` read the other's view, and a name fall to an outer query.

**Test.** `TestAnOlderTextOutlivesWhatBothFoundersMakeAnew` in underlying_test.go. `TestANewTriggerFallsToNoViewThatAnotherFounderMadeAnew` and `TestAnOlderTriggerLetsNoNameFallBetweenTwoFoundersEdits` guard against allowing too much.

**Cost.** None known. A text still fails if both founders drop and add again a column that it names.

**Attempts to break it.** An independent check ran 14 races of remade tables and views. The replicas agreed, also after a restart, and no value went to a wrong column. The trigger still fails, as it did before, if the founder whose table lost the name then remakes it again or alone renames a column of it, or if the other renames its table. See [second-migration-fails-text](second-migration-fails-text.md).

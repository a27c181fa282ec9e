# live-thief-parts-retypers: a thief can make two concurrent inserts after an honest cascade end one another

**Status:** fixed.

**How it showed.** The judge of thefts found it. An honest delete removes a parent, and so a child row. A thief who is not yet revoked raises that row's generation, and only one of two honest devices hears of it.
Both then enter the row again while they are apart. After the revocation the later insert still recounts the earlier, and the children of the one with the lesser generation are hidden.
The same follows if the two hold different honest writes to the old row: when a thief's revocation cancels one of those for a while, or, with no thief, when one device has never had the old row's insert.

**Cause.** Two inserts stood for one cascade only if they had the same generation, and a writer had to exceed every live generation that it held.

**Fix.** There are no generations. An insert after a cascade lists the writes that it has seen, and ends only those, so it cannot end a concurrent insert. [Stamps and theft](../../stamps-and-theft.md) has the whole rule.

**Test.** `TestConcurrentInsertsAfterACascadeAddUpWhoeverHoldsAThiefsLiveWrite` and `TestAnInsertAfterACascadeAddsToThatOfADeviceWhichLacksTheOldRow` in retyping_test.go. Both give 20 for 520 without the fix. The judge of thefts no longer excuses such rows.

**Cost.** The format of a change, as that page says. An insert that was concurrent with the cascade, and that the retyper had not seen, is now always added to the retyped row: [stale-insert-adds-up](stale-insert-adds-up.md).

**Attempts to break it.** An independent check looked for a split. It read the fold, and ran 900 dense random histories against the naive replay: three authors, two keys a table, crafted dots, causes and anchors,
late arrivals, changing verdicts, dropped tables and columns, speculations and past views. None differed. Reading found [dropped-table-keeps-ending](dropped-table-keeps-ending.md).
After the fixes that the review led to, 1,200 shorter ones with more speculations passed too. Groups, dropping and regaining one, and colliding tags were only read, and nothing was found. No way was found to make two concurrent inserts end one another.

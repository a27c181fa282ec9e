# deleted-row-history-marks-earlier-counts: the history of a deleted row marked an earlier row's additions as `won`

**Status:** fixed

**Found by** an independent check of upgrades, which compared histories with those of d1b82ab3.

**How it showed.** A cascade removed a row, its key was entered again, and the new row was deleted. The history then marked the amounts of both rows.

**Cause.** The writes of a deleted row were marked back to the delete before its insert, and a cascade leaves no such delete.

**Fix.** They are marked back to the insert that uses the key again. The last row's own amounts stay marked, unlike in d1b82ab3, as those of any deleted row are.

**Test.** `TestTheHistoryOfADeletedLineMarksNoCountOfAnEarlierOne`.

**Cost.** None.

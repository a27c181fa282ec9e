# live-thief-parts-retypers: a thief can make two concurrent inserts after an honest cascade end one another

**Status:** open.

**How it showed.** The judge of thefts found it. An honest delete removes a parent, and so a child row. A thief who is not yet revoked raises that row's generation, and only one of two honest devices hears of it.
Both then enter the row again while they are apart. After the revocation the later insert still recounts the earlier, and the children of the one with the lesser generation are hidden.
The same follows if the two hold different honest writes to the old row: when a thief's revocation cancels one of those for a while, or, with no thief, when one device has never had the old row's insert.

**Cause.** Two inserts stand for one cascade only if they have the same generation, and a writer has to exceed every live generation that it holds. The cause of each holds for good, since the cascade was honest.

**What was tried.** A writer now leaves cancelled writes out of that generation, which cures the case after the revocation ([retypers-end-one-another](retypers-end-one-another.md)).
Matching the inserts by their references, or by the first operation in their causes, was reasoned about, and a thief can forge either. What would do is a generation for each alternative of a cause, so that the thief's lapses with it.
A child would then have to name a generation that depends on verdicts too.

**It is not new.** Both tests below give 20 for 520 at b834b71 too. There, any two concurrent inserts after a delete or a cascade lost the earlier one, with no thief and with the same operations on both devices.

**Test.** `TestBugALiveThiefMakesConcurrentInsertsEndOneAnother` and, with no thief, `TestBugAnInsertAfterACascadeEndsThatOfADeviceWhichLacksTheOldRow` in bug_live_thief_parts_retypers_test.go, which are expected to fail. `noteRivals` excuses such rows from the judge.

# founders-drop-rejoins-old-life: a constraint that several founders drop brings an old row's counts back into a new one

**Status:** open.

**Found by.** Reading, while lives were built.

**How it showed.** A shelter with 400 bottles is deleted, and entered again with 5. Two founders sign a change that drops the stock's foreign key. The row shows 405.
The proposal warns that hidden rows will show again, and the second insert is listed as an `entered_again` conflict.

**Cause.** A cascade is recorded nowhere, so only the foreign key hides the old life. Under rules 1 the new insert ended the old count by its cause. Under rules 2 it begins another life, and ends nothing.
A sole founder writes over each such life before the drop. Where several must sign, no device may make those writes by itself.

**What was tried.** Nothing was built. A schema change can now carry row changes, so a proposal could hold the purge. That works only for the root, within one operation's size, and for the rows
that were hidden when it was drafted. To go on hiding by a dropped constraint the lives that it had hidden would cover every case, but is a new rule of the fold.

**Test.** `TestBugAConstraintThatSeveralFoundersDropBringsAnOldCountBack` in bug_founders_drop_rejoins_test.go, which is expected to fail.

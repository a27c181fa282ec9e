# narrowed-folder-refuses-commands: a folder that had settled for one group refused every command without `serve`

**Status:** fixed.

**Found by.** An independent check that attacked the fixes to catching up, on real processes. The fixes of [command-answers-part-of-second-group](command-answers-part-of-second-group.md) and [half-filled-folder-exports](half-filled-folder-exports.md) caused it.

**How it showed.** A first download was cut off, and the owner went on with `--follow south`. `serve` answered and exported, but `sql` and `export` without it were refused for good.

**Cause.** Those commands have no `--follow`, so they followed the north too, of which the folder held a part.

**Fix.** The folder records the narrowing of its last run while it holds a part of another group. A command that opens it with no network is narrowed in the same way, so it answers as `serve` did, and shows nothing of the part.

**Test.** `TestACommandKeepsTheNarrowingOfAFolderThatHoldsAPartOfAnotherGroup` in internal/cli/narrowed_test.go fails without the fix.

**Cost.** None. A run that is not narrowed ends that, and the commands wait again until the other group is complete.

**Attempts to break it.** An independent check ran `sql`, `import`, `export` and `sync` in such a folder. All worked, and `sync` ended the narrowing. But the export has the part: [exported-part-passes-for-whole](exported-part-passes-for-whole.md).

# second-migration-fails-text: an older trigger fails if two founders each make its table anew, and one then changes that again

**Status:** open.

**Found by.** A tester who attacked the fix of [twice-remade-fails-text](twice-remade-fails-text.md), on real processes. That fix left it, and did not cause it.

**How it showed.** A trigger writes to `log`. Two founders who are apart each drop `log` and create it again. The one whose versions sort last then does so once more, or alone renames a column of it. After the merge the trigger refuses every write with "could not be respelt", until it is created again. Nothing is lost, and the replicas agree.

**Cause.** Not established. By reading, the later version changes only its author's own table, which has lost the name, and yet replaces the text's original (`keepOriginals` in internal/core/schema/original.go).

**What was tried.** Nothing was built, for lack of time. The failure is clear, and an earlier attempt to loosen the same rule let a name fall to an outer query.

**Test.** `TestBugAnOlderTriggerOutlivesTwoRemakesByEachFounder` in bug_second_migration_fails_text_test.go, which is expected to fail.

# second-migration-fails-text: an older trigger fails if two founders each make its table anew, and one then changes that again

**Status:** fixed by [the standard raise](../../standard-raise.md), since no build writes under the earlier rules any more. What a release has already signed [keeps its meaning](../../../docs/upgrading.md), and the expected failure is gone. Until then the bug was open under rules 1, and fixed under rules 2.

**Found by.** An independent check that attacked the fix of [twice-remade-fails-text](twice-remade-fails-text.md), on real processes. That fix left it, and did not cause it.

**How it showed.** A trigger writes to `log`. Two founders who are apart each drop `log` and create it again. The one whose versions sort last then does so once more, or alone renames a column of it. After the merge the trigger refuses every write with "could not be respelt", until it is created again. Nothing is lost, and the replicas agree.

**Cause.** Not established. By reading, the later version changes only its author's own table, which has lost the name, and yet replaces the text's original (`keepOriginals` in internal/core/schema/original.go).

**What was tried.** A build left the original alone if a version drops only things that the original does not reach. It was run on 25 pairs of migrations that remake, reorder or rename in `log`. It mended each pair that fails only for a second remake, and the test below passed, as did the guards of [twice-remade-fails-text](twice-remade-fails-text.md).
It did not mend the rename, and nor did a second build with the same rule for what a version renames. So the rename has another cause, which was not found.
In two pairs a trigger that inserts by position went from the clear failure to writing into the winner's reordered columns. That is what it does on the winner's own device, and already does after a single remake by the loser.
The first build was not kept. It loosens the rule whose earlier loosening let a name fall to an outer query, and it was not tried on views that are made anew twice, or on three founders. The present failure is clear and loses nothing.

**Fix.** Under rules 2 a text works if all that it uses is as some author has seen it. The table that keeps the name is as its own author left it, so the trigger works. Under rules 1 it still fails clearly, and now with an alert. See [merging-schemas.md](../../merging-schemas.md).

**Test.** `TestAnOlderTriggerOutlivesTwoRemakesByEachFounder` in internal/testing/acceptance/schemas/concurrent_test.go.

**What is still open.** `TestBugUnderRulesOneATriggerFailsAfterASecondRemake` in internal/testing/acceptance/schemas/bug_rules1_test.go is expected to fail. Rules 1 are frozen. The failure is clear, and creating the trigger again mends it.

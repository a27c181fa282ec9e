# dropped-name-changes-hands: a view silently reads another column, after a concurrent drop and addition

**Status:** open.

**Found by.** The author of the fix of [rename-misses-concurrent-text](rename-misses-concurrent-text.md) named it, and a tester confirmed it on real processes. No fix caused it.

**How it showed.** One founder created `v AS SELECT a FROM t`, while another dropped `a` and added a new `a`. The view then gave the new column's values, whichever sorted later. docs/schema.md says that it fails. It also reads `b` if that is renamed to `a`, and a table that is dropped and made again. If the dropped column was a subquery's, the name falls to the outer query's column, and a `NATURAL` join by it becomes a cross join.

**Cause.** Only a rename puts a text to the check. `hasRenamed` in internal/core/schema/original.go passes over what has been dropped, and a drop does not call `doubtMissed`.

**What was tried.** Only reasoned. The check cannot judge this, since the author's side of it lacks the dropped column too. The text would have to fail outright, but a referent is only a word that may name the column, so that would fail sound texts.

**Test.** `TestBugAViewReadsTheColumnThatTookADroppedName` in bug_dropped_name_changes_hands_test.go.

# later-star-view-fails-trial: a sound trigger refuses every write once a view that it reads is replaced with one that selects `*`

**Status:** open.

**Found by.** The author of the fix of [replaced-view-fails-trial](replaced-view-fails-trial.md) named it, and a tester confirmed it on real processes. That fix left it, and did not cause it.

**How it showed.** Two founders each added `t.line`, and a trigger that reads it and the view `n`. After the merge `n` was replaced with `SELECT * FROM (SELECT count(line) k FROM t)`. Inserts then failed with "could not be respelt". With `k` in place of `*` they work.

**Cause.** `passes` in internal/store/sandbox/respelt.go keeps a later view that selects `*`, if it compiles on both sides. Its `line` is another column on the author's side, so the programs differ.

**What was tried.** Only reasoned. A table cannot always stand in for such a view, since a respelt name may reach its column through the `*`. The view's own text would have to be respelt for the author's names.

**Test.** `TestBugARespeltTriggerFailsOnceItsViewSelectsAll` in bug_later_star_view_fails_trial_test.go.

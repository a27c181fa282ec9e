# concurrent-column-captures-name: a view silently read another column, after a concurrent change gave that the name of one in an outer query

**Status:** fixed.

**Found by.** An independent check suspected it, and a search of random histories confirmed it.

**How it showed.** One founder created `v AS SELECT (SELECT a FROM log) FROM t`, where `a` is a column of `t`. Another renamed `log.m` to `a`, or added `log.a`. After the merge the view read that column.

**Cause.** Only a change to something that the text names put it to the check.

**Fix.** So does a referent that it gains concurrently: see [dropped-name-changes-hands](dropped-name-changes-hands.md). On the author's side of the check, a column that the author did not know is called by its id.

**Test.** `TestAConcurrentChangeCapturesNoNameInASubquery` in renames_test.go.

**Cost.** Such a text fails until it is created again. So does a `NATURAL` join to which a concurrent change adds a common column.

**Attempts to break it.** An independent check made 120 pairs of ordinary schema changes at once on two founders, and compared the build before the fix. No added or renamed column made a sound view or trigger fail.

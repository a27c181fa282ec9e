# respelling-misses-filter: after two founders added one column, some views and triggers still read the other's column, or failed

**Status:** fixed.

**Found by.** An independent check of recent fixes, on real processes.

**How it showed.** After the merge, `count(*) FILTER (WHERE line = ...)` counted the other founder's column. So did texts with `DISTINCT(line)` in a subquery, a `WITH` that shadows a name, a string for a name, or some aliases. A compound query's `ORDER BY` failed, and so did some joins with `USING`.

**Cause.** The merge respells names with a parser of its own, since the core may not depend on SQLite. This was that parser's third set of holes, and nothing checked its work.

**Fix.** SQLite now checks it. A respelt view or trigger keeps its author's text (internal/core/schema/original.go). Each replica compiles that under the author's names, and the new text under the present names, in two empty databases (internal/store/sandbox/respelt.go).
Unless the two programs are the same, the view fails and the trigger refuses its writes, with a message that says to create it again. The same check covers a text that concurrent renames have changed.
The parser's known holes are mended too, and a result column now keeps its name, so that fewer names have to be followed.

**Test.** In respelling_test.go: `TestARespeltViewAnswersAsItDidForItsAuthor`, of which 13 cases fail without the fix, `TestARespeltTriggerDoesWhatItDidForItsAuthor`, `TestAViewThatCannotBeRespeltFailsClearly` and `TestATriggerThatCannotBeRespeltRefusesItsWrites`.

**Cost.** At each schema change, a replica merges the schema twice and builds two empty databases for each text that has been respelt. With no such text it does nothing.
Some texts fail that could have worked: `*` over a view or a subquery that passes the column on by `*` and is joined by its name, and a respelt view whose inner view has since been replaced with one that names the suffix.
The check does not cover the subquery that is put round a table for a join by name, which both sides have, nor names inside strings, such as a column filter in `MATCH`. `sqlite_master` shows the respelt text even if it has failed.

**Attempts to break it.** An independent check took about 160 respelt views through later changes and a restart with no wrong answer, but found that the new check makes sound triggers refuse writes: if their table is renamed or gets a suffix, if they feed a full-text index whose columns were renamed, or if a view that they read is replaced after a rename. It also runs at every read under an earlier schema, which took a second with 100 such views.

# offset-stars-shift-values: a new text shifts values if two tables change alike and it puts their stars in different places

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [position-escapes-check](position-escapes-check.md). That fix left it, and did not cause it.

**How it showed.** `t` and `h` have the same columns. One founder creates a view of `SELECT *, 0 AS last FROM t UNION ALL SELECT 0, * FROM h`, while another adds `c` to both tables. After the merge `last` has the `c` of `h` and not its `b`, with no error. SQLite does the same if the changes are made in turn.

**Cause.** `trialsOfCounts` in internal/core/schema/position.go widens together the tables that had the same columns and have changed alike. The counts then match wherever the stars are. By reading, `keepsPlaces` does the same for edited views.

**What was tried.** A build widened each table by itself if the text has a `*` beside a comma. That view then failed clearly, but `SELECT * FROM t, pad UNION ALL SELECT * FROM pad, h` still shifted, since a join offsets a `*` too. It was not kept.
Never widening together would, by reading, stop both. It would also fail each new trigger that copies rows to a history table whenever both tables concurrently gain a column. A sound fix has to compare the place of each `*`.

**Fix.** Under rules 2 no merge mends a text. One that takes columns by position from a table that was changed concurrently fails, with an alert, until it is created again. See [merging-schemas.md](../../merging-schemas.md).

Under rules 1 the tables are now widened together only if every `SELECT` that puts anything beside a `*` has one layout: the same commas and stars, and the same sources. Otherwise each table is widened alone, and the text fails if it needs their counts to match.
A trigger that copies rows to a history table still works, and so does a union of two tables. No row, verdict on an operation or hash depends on this check, so it takes no rules number. An alert alone would have left the wrong answer.

**Test.** `TestANewViewShiftsNoValueBetweenOffsetStars` and `TestUnderRulesOneAViewShiftsNoValueBetweenOffsetStars`, in internal/testing/acceptance/schemas.

**Cost.** The check errs towards failing. A text of rules 1 with two layouts that happen to agree worked before, and now fails with an alert until it is created again.

# stored-column-moves: a stored generated column's values appeared in another column

**Status:** fixed.

**How it showed.** One founder added a `STORED` column while another added an ordinary one that sorts before it. The first replica showed the generated values
in the ordinary column.

**Cause.** The table's shape listed a stored column without its place among the others, so the records were kept although a column had come before it.

**Fix.** Every column is in `schema.Records` at its place, and a stored one must be in every record. See [late-default](late-default.md).

**Test.** `TestAStoredColumnKeepsItsValuesWhenAnotherComesBeforeIt` in fold_test.go. It fails without the fix with `got [[200 600 NULL]], want [[200 0 600]]`.
The first reproduction now passes.

**Cost.** None known.

**Attempts to break it.** An independent check read `Records`, and ran 2,400 further seeds of the search of full contents, and 200 more with
speculations and past views added, which all passed.

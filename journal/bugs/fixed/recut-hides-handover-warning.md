# recut-hides-handover-warning: `recut` did not say that a row had stayed with the replaced key

**Status:** fixed.

**Found by.** An independent try at breaking the fix of [revived-row-stays-with-lost-key](revived-row-stays-with-lost-key.md), which caused it. No release had it.

**How it showed.** The API's answer had the warning, and the command printed none. With `ON CONFLICT IGNORE` the answer had none either.

**Cause.** After a dry run, a command took all of the answer's warning for said. And the handover noticed only an update that failed.

**Fix.** Every such command prints what its dry run had not warned of. The inviter looks for rows that still hold the lost key.

**Test.** internal/cli/testdata/handover.txtar, and `TestAChangeOfAReplacedKeysCutWarnsOfTheRowsThatComeBack` in internal/testing/acceptance/members.

**Cost.** None.

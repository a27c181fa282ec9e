# full-text-stale: a full-text index missed an update from 5 to 5.0

**Status:** fixed.

**How it showed.** A replica that saw the update by itself answered a search otherwise than one that took it with the insert.

**Cause.** The trigger ran only if the old value was not equal to the new.

**Fix.** It compares their types too.

**Test.** `TestAFullTextIndexHearsOfAnUpdateToAnEqualNumber` in fold_test.go. It fails without the fix with `got [], want [[1]]`. The first reproduction now
passes.

**Cost.** None known.

**Attempts to break it.** An independent check ran 2,400 further seeds of the search of full contents, and 200 more with speculations and past
views added, which all passed. It compares searches.

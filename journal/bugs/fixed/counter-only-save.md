# counter-only-save: saving a row of only a key and counters erased other devices' additions

**Status:** fixed

**Found by** an independent check of counters, on real processes.

**How it showed.** An app read 40, another device added 4, and `UPDATE stock SET cots = 40, blankets = 10` left 40 on every replica, with no warning and no conflict.

**Cause.** A recount had no words of its own. Any statement that set only counters was taken for one.

**Fix.** A recount is `SET n = recount(x)`, and every plain value saves the row back. See [the decision](../../recounts-say-so.md).

**Test.** `TestARowThatWasReadBeforeAnAdditionCannotEraseIt`, `TestOnlyARecountCanMeanACount`, and the search `TestOnlyARecountErasesAnAddition`.

**Cost.** A program that recounted with a plain value is refused, and the error gives the new form.

# stale-subscription-dies-before-schema: a stale live query ended for good if its table had yet to arrive

**Status:** fixed.

**Found by.** An independent check of the phones' binding.

**How it showed.** During a first download, a phone's subscription ended with "no such table", and a stale write was refused as bad SQL.

**Cause.** A stale statement runs on whatever schema has arrived, and only a lack of rights was held not to be final.

**Fix.** While the replica is catching up, a stale statement that names an unknown table, column or key gets `catching_up`, with SQLite's words in the message. Every client waits that out.

**Test.** `TestAStaleQueryWaitsForItsTable` in mobile covers queries. Writes share the rule.

**Cost.** A misspelt name shows as `syntax` only once the replica has caught up.

**What failed.** At first a broken view's error was put off too, which the tests of released folders caught. The unknown name must now be in the statement itself.

**An independent try at breaking it.** A query of a late column in a renamed table waited, and gave rows.

# live-query-keeps-synced: a live query went on saying `synced` after the replica had lost its peers

**Status:** fixed.

**Found by.** An independent reading of the documents, for promises that had gained exceptions.

**How it showed.** A change in `synced` or `unsynced_groups` alone sent no event, so a screen that went by its last event showed old rows as current.

**Cause.** A live query woke only for a snapshot that touched its rows.

**Fix.** A waiting query looks once a second at what the replica covers, and whether it still answers. If that has changed it runs again, and an answer that differs only in its coverage is an update too.

**Test.** `TestALiveQuerySaysWhenItCeasesAndBeginsToBeSynced` in acceptance/calls.

**Cost.** One wake-up a second for each live query, and one more run a second at most while links flap. A subscriber gets updates with nothing added or removed, as it did for a change of order.

**What else was considered.** A signal from each place that changes the coverage would save the wake-ups. But a missed place would bring the bug back, and a hub's 600 groups would need a limit on the rate anyway.

**An independent try at breaking it.** A group was opened elsewhere, and the only peer stopped and came back; each of those sent an event with the right coverage.

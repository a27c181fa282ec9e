# metrics-need-no-token: `/metrics` named devices to anyone who could reach the API

**Status:** fixed.

**Found by.** An independent reading of the documents, for promises that had gained exceptions.

**How it showed.** `tidewatch_alert` and `tidewatch_top_writer_recent_bytes` have a key's first digits in their labels, and the call needs no token.

**Cause.** All the series went to every caller.

**Fix.** Those two go only to the holder of either token. The others are totals, and stay open, so a scraper with no token keeps its alarms through `tidewatch_alerts`.

**Test.** `TestOnlyATokenGetsTheMetricsThatNameKeys` in internal/api.

**Cost.** A scraper that wants the keys needs the read-only token.

**An independent try at breaking it.** No token, an empty one and a wrong one, on `/metrics` and `/readyz`, during an alert; none named the key or its group.

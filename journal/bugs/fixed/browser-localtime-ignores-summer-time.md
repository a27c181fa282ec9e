# browser-localtime-ignores-summer-time: in a browser, `'localtime'` was an hour off across a change to summer time

**Status:** fixed.

**Found by.** An independent check of the replica in a browser, in Chromium.

**How it showed.** In New York in January, noon UTC on 15 July was 07:00 in the page and 08:00 on a laptop.

**Cause.** In a browser, Go's local zone is the one offset that holds at the start.

**Fix.** The engine carries the zones' rules, and loads those of the zone that the browser names.

**Test.** `TestLocalTimeFollowsSummerTime` in e2e/browser.

**Cost.** About 0.4 MB of the engine, before compression. The rules are those of the Go release that built it.

**An independent try at breaking it.** Both seasons on Lord Howe Island; both were right.

# fates-deaf-after-drop: a resumed stream of changes heard nothing after a drop, a repair or a restore

**Status:** fixed.

**Found by.** An independent check of the clients and streams, on real processes.

**How it showed.** `tidewatch drop` took the position from 206 to 6. The client's `fates()` and `changes()` reconnected with the old position, and then yielded nothing and threw nothing while a write was overwritten.

**Cause.** A position did not say which log it was of. One beyond the end was waited for, and one within a different log skipped what came before it.

**Fix.** Each line, and each event of `fates`, has a *bookmark*, `resume`: a position with the digest of the log up to there. A stream that is opened with a bookmark of another log, or a position beyond the end, fails with `not_found`. The TypeScript client resumes by bookmarks, and on that error begins again from 0. Go has `DB.Bookmark` and `DB.ChangesFrom`.

**Test.** `TestAStreamResumesOnlyInTheLogThatItLeft`, and "fates and changes go on after a restore…" in clients/typescript/test/client.test.ts.

**Cost.** About 35 bytes and one SHA-256 of at most 528 bytes for each line. After such an event a client hears old changes again. A caller who keeps a bare position, and not the bookmark, is warned only if it is beyond the end.

**Attempts to break it.** An independent check forged bookmarks, which were refused, and resumed from 100 real ones after a random run with groups, which missed no overwrite. As before the fix, a replay after a restore lacks an overwrite if the winner was fetched first, a resumed replay can lose one by a revived write, and a malformed bookmark ends the subscriptions that were opened with it.

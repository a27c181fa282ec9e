# app-keep-it-cancels-later-work: the volunteers' app cancelled a leaver's write that arrived just before the confirmation

**Status:** fixed.

**Found by.** An independent check that attacked the second fixes to revocations, in a browser.

**How it showed.** A steward chose "They are leaving", and then "Keep it" for work that an earlier revocation had cancelled. The leaver's next write arrived and showed. The screen still said that nothing would be undone, and the revocation cancelled that write.

**Cause.** The choice came with the fix of [default-cut-carries-cancelled-work](default-cut-carries-cancelled-work.md). It sent as `since` the time of the click, by the browser's clock, since the API had no other way to keep everything.

**Fix.** A new cut, `keep_cancelled`, keeps all that the replica holds when it revokes, and uses no clock. The app sends that.

**Test.** `TestKeepingCancelledWorkKeepsWhatArrivesBeforeTheConfirmation` in e2e/field/revoke_test.go loses the write without the fix.

**Cost.** There is a new field in the API and in the Go package.

**Attempts to break it.** An independent check ran the case again in a browser, and gave `keep_cancelled` to a revocation, a replacement and a proposal, as a founder and as a lead, after a kill, with groups and without. Each kept all the work, and a withdrawal brought back the cancelled part. It was refused beside any other cut.

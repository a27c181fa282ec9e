# revoked-phone-said-all-here: the app said that all of a revoked phone's work was here

**Status:** fixed.

**Found by.** An independent check of the screens, in a real browser.

**How it showed.** A phone wrote offline, was revoked, and came online. "Change what was undone" said "all its work is here".

**Cause.** The replica's preview took a link to a revoked key for proof, though no link carries cancelled work. See [recut-says-all-here](recut-says-all-here.md).

**Fix.** That fix ended the false claim. The app then advised a sync, which a revoked phone cannot do, and said nothing at all if the new cut undid something. It now always says that the phone may hold more, and that a file can bring it.

**Test.** `TestTheAppWarnsThatARevokedPhoneMayHoldMoreWork`, in e2e/field. It was seen to fail on the advice, with the replica already fixed.

**Cost.** None.

**An independent try at breaking it.** A leaver with an unsent addition was restarted with its revoker as a peer; the app warned of more work, and an imported file and a moved cut brought it back.

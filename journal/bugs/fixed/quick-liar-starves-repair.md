# quick-liar-starves-repair: a peer that answered quickly could keep a repair from ever asking an honest one

**Status:** fixed.

**How it showed.** By reading, and then in the engine. A liar answers `WantLost` first, with one true operation. The repair asks for that one's parent at once, while the honest link is still answering, and so is passed over. The liar says that it has nothing, the search ends, and the next one goes the same way.

**Cause.** A question went only to the links that were free at that moment, and was over once those had answered.

**Fix.** A question counts the links that were busy. The repair waits for those too, and asks each as it becomes free.

**Test.** `TestAQuickLiarCannotKeepAnHonestPeerFromBeingAsked` in internal/sync/engine/question_test.go. It fails without the fix with "the honest peer has not heard it". No test has a whole replica repair itself beside such a liar.

**Cost.** A link that never answers costs each fruitless search 5 s. A quick liar can still slow a descent to one operation in 20 ms, though it can no longer stop it.

**Attempts to break it.** An independent check read that an honest peer can still be too late if its answers take seconds, and ran a whole repair over a slow link. That failed even with no liar: [slow-link-starves-repair](slow-link-starves-repair.md). No liar was run.

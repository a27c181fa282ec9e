# hops-add-up: 50,000 cancelled ancestors take over 30 s to cross more than three hops

**Status:** open.

**How it showed.** Nobody lies. Over five hops in a line the last replica has the write after 46 s.

**Cause.** This is what is left of [cancelled-hops](cancelled-hops.md). A replica fetches the whole cancelled past before it can judge the descendant, and offers nothing until it has. Each hop takes about nine seconds.

**Fix.** None, and none was built. Passing ancestors on before the verdict would let one liar fill the whole network, and not only its own peers.

**Test.** `TestBugFiftyThousandCancelledAncestorsTakeTooLongOverFiveHops` in internal/sync/engine/bug_hops_add_up_test.go is expected to fail.

**Cost.** None.

**Attempts to break it.** None yet.

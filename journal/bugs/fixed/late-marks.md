# late-marks: hundreds of branches that only cancelled revocations mark took minutes to cross a lone link

**Status:** fixed.

**How it showed.** A stolen lead's key signed 80 revocations that mark 320 branches of one key in a group, and was revoked. A live write named them all. A replica with one peer had 266 of the 410
operations after 30 s, and thousands of such branches would have taken days.

**Cause.** This was what was left of [exempt-loans-stall](exempt-loans-stall.md). The marks that exempt the branches could be anywhere in the write's past, so the reader could meet them last.
Until then it could not tell the branches from a flood.

**Fix.** The parent rule counts only the marks behind an operation's prev and its parents in the root, where an honest writer has them. The backward fetch takes a parent that is on a forked chain in a group after all the others (`Walk.postpone`).

**Test.** `TestBranchesThatCancelledRevocationsMarkArrive` in internal/testing/liar/exempt_test.go is the first reproduction. It fails without the fix with "after 30 s the reader holds 266 operations of 410".
`TestAMarkCountsOnlyBehindThePrevOrTheRoot` in internal/core/ledger/lineage_test.go holds the rule.

**Cost.** Validity has changed. A postponed parent is fetched twice if the reader has no room to keep it meanwhile.

**Attempts to break it.** An independent check read which marks count against what a writer names, with merges and proposals, and found no split and no honest write that is refused. `TestAChainOfKeepersStopsNoRecruit` runs writes that rest on a mark in the root. The backward fetch was run with long chains before and behind the branches. It broke where they lay 8,192 steps deep:
the path was thinned as the first branch was met, and lost the child that `Walk.postpone` needs. Thinning now keeps that step. `TestMarkedBranchesArriveWhereThePathIsThinned` fails without that, with "the reader holds 268 operations of 8603". Nobody else has attacked this addition yet.

# read-debt: a stranger's short calls filled a replica's memory, and held up members' writes for minutes after it had left

**Status:** fixed.

**How it showed.** Forty seconds of calls under fresh keys took a replica from 29 MB to 1.25 GB. A member's write of 60 kB then failed to cross its link for 147 s.

**Cause.** A link that had not earned its reading reserved tokens from an allowance that all links shared, and waited with the mesh's context. Closing the link neither ended the wait nor returned the tokens, and a closed link counted against no limit. So each call left a goroutine, its buffers and a debt behind.

**Fix.** Links wait for an allowance in line, and only the first has tokens reserved (`allowance` in internal/transport/meter.go). Cancelling each link's own reservation would not do, since a token bucket gives nothing back for one that has others behind it. The wait and the reading end when the link's pipe closes. Strangers have an allowance apart from members'. At most `ClosingLinks` closed links linger, and those give up their places in the sync engine if it is full. A caller that is turned away is read for 64 KiB at most, where it was read for 1.1 MB.

**Test.** `TestStrangersWhoHaveLeftHoldUpNobody` in strangers_test.go is the first reproduction, and now passes. It fails without the fix with "calls ... have left ... goroutines behind". `TestLinksThatEndWhileTheyWaitLeaveNoDebt` and `TestFewClosedLinksLinger` in internal/transport hold the parts.

**Cost.** What keys that are not known as members have not earned is read at 256 KiB a second for all of them together, where they shared the members' 1 MiB. The two allowances add up to a quarter more than the one did.

**Attempts to break it.** An independent check ran the first reproduction again, and followed what else a short call leaves behind. What it had sent stayed in the node's inbox without bound while a step was slow, which is [calls-pile-up](calls-pile-up.md), now fixed. By reading, each call still has its own 16 KiB of free reading, which takes nothing from the members' allowance. The first reproduction and the test of the allowance both passed with a wait that outlasts its link put back, so `TestALinkThatWaitsForItsAllowanceEndsWhenItIsClosed` was added, which fails with it.

# restored-hub-waits-for-ever: one peer that had gone for good kept a restored hub waiting, however many of the others were back

**Status:** fixed.

**How it showed.** An independent check found it while attacking the fix of [given-up-peer-vouches](given-up-peer-vouches.md), which caused it. A hub was restored, and four of its five peers were started again and linked to it alone. It still refused to answer after 35 s, and by its rules would have for ever.

**Cause.** A copy gave up on an absent peer only with two members who were sure. But a member that has just started, and knows only the copy, cannot be sure before the copy is.

**Fix.** Two members who miss no peer of their own also take the place of an absent one, after ten minutes. A copy with only one other member still waits until its owner gives `--accept-old-disk`, since no single member may end that wait. So does one whose members have all just started, and each miss a peer too.

**Test.** The case "a copy has two who wait only for it" of `TestWhoTakesThePlaceOfAnAbsentPeer` in internal/node/rollcall_test.go. It fails without the fix with "it is sure after 1h0m0s", which there stands for never.

**Cost.** After those ten minutes the copy may lack what only the absent peer has: see [absent-peer-outweighed](absent-peer-outweighed.md).

**Attempts to break it.** An independent check only read it. Two members count after ten minutes even if neither follows the copy's groups, as two who are sure do already. That is the gap of [absent-peer-outweighed](absent-peer-outweighed.md).

# wiped-source-ends-wait-for-part: two members answered from a part of a group as `synced`, while a whole copy was merely away

**Status:** fixed.

**Found by.** An independent check that attacked the fixes to catching up, on real processes. A fix of [lost-source-leaves-members-waiting](lost-source-leaves-members-waiting.md) caused it.

**How it showed.** The founder was switched off. A new device got 48 of 201 rows from a member, which then lost its disk and was restored from its key. Both answered with the 48 as synced, and the member's next write forked its key.

**Cause.** That fix completed a download once all who had begun it were back and had no more. Neither device remembered the founder as a peer.

**Fix.** It was taken back.

**Test.** `TestASourceThatHasLostItsDiskCompletesNoDownload` in filling_test.go fails with that fix, with "it answers with".

**Cost.** The older bug is open again.

**Attempts to break it.** None yet.

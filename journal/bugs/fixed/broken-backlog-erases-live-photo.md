# broken-backlog-erases-live-photo: a device erases a live row's photo when a link breaks in the middle of a backlog

**Status:** fixed.

**Found by** an independent try at breaking [leaver-erases-during-backlog](leaver-erases-during-backlog.md), on the real program. d1b82ab3 has it too.

**How it shows.** A deletion is undone in good time, while the author is closed. After the wait the author starts, linked to a stale follower and to the hub, and its status says that it is some 650 operations behind. The link to the hub breaks, and two seconds later the author erases the only copy (P179, P17).
It does so whether it follows the group or has left it. If the link holds, the photo is kept.

**Cause.** Whether a peer's time counts depends only on the peers that are linked now, in `Standing` and in `IsLevelIn`. That the device lacks rows is forgotten with the link.

**Fix.** The floor remembers the heads of a backlog after its link has broken, and a member whose operations have not come puts erasure off. That lasts for one more wait, since the member may lie: see [the rule](../../the-holder-decides.md).

**What it does not cover.** If the hub stays away for that whole wait too, and no other peer has the undo, the photo is erased. The alerts `incomplete` and `overdue_erasure` come first.

**Test.** `TestALinkThatBreaksInMidBacklogErasesNoLiveRowsPhoto` and `TestALeaverKeepsAPhotoWhenALinkBreaksInMidBacklog`, in internal/testing/acceptance/values. The bound is in internal/values/claims_test.go.

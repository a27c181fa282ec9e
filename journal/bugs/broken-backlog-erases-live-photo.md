# broken-backlog-erases-live-photo: a device erases a live row's photo when a link breaks in the middle of a backlog

**Status:** open.

**Found by** an independent try at breaking [leaver-erases-during-backlog](leaver-erases-during-backlog.md), on the real program. d1b82ab3 has it too.

**How it shows.** A deletion is undone in good time, while the author is closed. After the wait the author starts, linked to a stale follower and to the hub, and its status says that it is some 650 operations behind. The link to the hub breaks, and two seconds later the author erases the only copy (P179, P17).
It does so whether it follows the group or has left it. If the link holds, the photo is kept.

**Cause.** Whether a peer's time counts depends only on the peers that are linked now, in `Standing` and in `IsLevelIn`. That the device lacks rows is forgotten with the link.

**Tried.** No fix yet.

**Left to try.** Remembering that a member's backlog was left unfinished, and counting only running time until the device is level with that member.

**Test.** `TestBugALinkThatBreaksInMidBacklogErasesALiveRowsPhoto`, in internal/testing/acceptance/values.

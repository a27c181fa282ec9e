# late-marks: hundreds of branches that only cancelled revocations mark take minutes to cross a lone link

**Status:** open.

**How it showed.** A stolen lead's key signed 80 revocations that mark 320 branches of one key in a group, and was revoked. A live write names them all. A replica with one peer had 266 of the 410
operations after 30 s. The quota is raised by 256 after two minutes, again after four more, and so on, so thousands of such branches would take days.

**Cause.** This is what is left of [exempt-loans-stall](exempt-loans-stall.md). The marks that exempt the branches may be anywhere in the write's past, so the reader may meet them last.
Until then it cannot tell the branches from a flood.

**Fix.** None. Visiting the root's parents first was thought through: it does not help if the revocation lies behind another parent in the group. It would, if the parent rule counted only the marks
in the past of an operation's prev and of its parents in the root, where honest writers have them. That changes validity, and was not built.

**Test.** `TestBugBranchesThatCancelledRevocationsMarkComeSlowly` in internal/testing/liar/bug_late_marks_test.go is expected to fail.

**Cost.** None.

**Attempts to break it.** None yet.

# imported-group-lets-liar-in: a device that had imported one operation of another group took that whole group from a liar

**Status:** fixed.

**Found by.** The project's check, `run -seed 10127 -groups`, in one of two runs.

**How it showed.** A replica of the north had been given an operation of the south in a file. It then saved another, which a liar sent by link. No row differed, but the check holds that a link brings no other group.

**Cause.** A device took any group of which its log held something. That was meant for one whose grant has ended, and may come back by a withdrawal there.

**Fix.** It takes such a group only if it has written there, or its log has a grant to it that covers the group, live or not.

**Test.** `TestAHeldGroupIsTakenOnlyByADeviceThatWasGrantedIt`, in internal/core/ledger.

**Cost.** The first operation that is offered in such a group, after a start, has the device read the grants in its log.

**Attempts to break it.** An independent check offered more of an imported group by link, as a member of it, of another group and of none, and after an invalid grant. Nothing was taken. A device whose grant fell and came back converged in four stories, with and without a kill.

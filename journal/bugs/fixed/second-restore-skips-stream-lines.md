# second-restore-skips-stream-lines: a bare position missed operations if a backup replaced a folder that had been refilled

**Status:** fixed.

**Found by.** An independent try at breaking the fix of [safety-is-opt-in](safety-is-opt-in.md), on real processes.

**How it showed.** A lost disk was refilled from a peer, and a client followed its stream. The backup was then found and put back. The client resumed, and never heard of the backup's five unsent writes (P52, P53).

**Cause.** A restored folder took its log for the beginning of the one that it replaced. Only the replaced folder knew otherwise.

**Fix.** A restored folder trusts no bare position, and replays from 0.

**Test.** `TestARestoredFolderTrustsNoBarePosition`.

**Cost.** Each such stream replays the whole log. A bookmark does not.

**An independent try at breaking it.** The first case again, and a restore, an empty disk, a cut log and a drop; none missed a line.

# backlog-outgrows-its-statement: a replica said synced with only the early part of a backlog whose link had broken

**Status:** fixed, for a backlog that had stopped growing.

**Found by.** One run of `TestALaterBacklogIsNotForgottenWhenItsLinkBreaks` under the race detector, on a crowded machine.

**How it showed.** A hub wrote 200 notes over several seconds, and its slow link to a phone broke after 100 had come. The phone later fetched the rest through a neighbour, and said that it was synced with 120.
With a pause of 5 s after the 131st write, three runs of three failed.

**Cause.** The floor remembers a backlog by the heads of the member's statement. `arrears` in internal/node asked for one when the backlog was two seconds old, and for no other until all of that had come. So later writes left no doubts.

**Fix.** The member is asked again once its list has grown and then paused for a second. The same three runs then passed.

**What is left.** If the link breaks while the member is still writing, or within a few seconds after, its writes since the last statement leave no doubts. To ask throughout would bring back [the loop of statements](../../draining-a-backlog.md). That was [broken-link-forgets-listed-writes](broken-link-forgets-listed-writes.md), whose fix replaced this one.

**Test.** Now `TestTheFloorHearsAllThatAListHasOwedWheneverItsLinkEnds` in internal/node.

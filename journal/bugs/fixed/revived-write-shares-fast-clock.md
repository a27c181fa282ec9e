# revived-write-shares-fast-clock: a revived write beat a later one if both followed a fast clock

**Status:** fixed.

**Found by.** `TestASavedWriteIsShownOrReplacedOrRemovedOrListed`, with the seeds 70,103 and 70,671 out of 1,000, under rules 2 and 3 alike.

**How it showed.** A phone whose clock is a day ahead writes a row. A revoked member then writes it, and after that the founder, who holds the member's cancelled write. Once the revocation is withdrawn, the member's value showed.

**Cause.** Both writes had their time from an anchor on the fast phone, so their depths ordered them. The cancelled write is not in the founder's past, and can be the deeper.

**Fix.** While a row has such a leftover, the writer also anchors on the fast clock's own writes, with an excess that passes the leftover. That time lapses with the fast clock's revocation.
It needs no new rule, so it helps rules 2 too. An author whose excess is on a cancelled write no longer counts as ahead by a live one, or each later change would anchor on all such authors.

**Wrong guesses.** The first plan was an excess on the cancelled write itself, which would have kept the fast clock after its revocation. And the seed 70,671 had another cause:
the leftover had just the writer's own millisecond, and the writer looked only at later times. It now looks at that one too, if the replica has any leftover.

**What stays.** A change has 16 such anchors, on the latest writes of each author in turn. So a cut that keeps only earlier writes of the fast clock can bring the tie back. That bound holds for every write that is not live.

**Test.** revived_write_test.go in internal/testing/scenario. Both seeds pass.

**Cost.** Up to 16 anchors of 40 bytes on a change to such a row. While a replica has leftovers, a second write to a row within one millisecond reads the end of the row's history.

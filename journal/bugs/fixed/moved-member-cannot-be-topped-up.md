# moved-member-cannot-be-topped-up: only the mover could top up or replace a member who had been moved

**Status:** fixed.

**Found by.** An independent check of people.

**How it showed.** After a move, `top-up`, `invite --as` and `replace` were refused on the new group's coordinator and on the founder.

**Cause.** A renewal relied only on the enrolment, which a move revokes, and on grants by this device or the founders.

**Fix.** A move's grant takes the place of the enrolment. See [judging an act by its outcome](../../acts-by-outcome.md). The refusal that remains names `--role`.

**Test.** `TestRandomActsOnAPersonLeaveOneIdentityAndNoWayBackIn` in internal/testing/acceptance/members. `TestAThiefCannotLaunderAPlantedRoleByMovingIt` is beside it.

**Cost.** None known.

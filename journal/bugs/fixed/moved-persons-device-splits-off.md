# moved-persons-device-splits-off: the replacement of a moved person's second device became another person

**Status:** fixed.

**Found by.** An independent check of people.

**How it showed.** After a move, the south's coordinator replaced Vera's laptop. The new laptop acted as the old laptop's own key, and `revoke --person` left it a member.

**Cause.** The move's grant was not one to rely on, and the replacement then fell back on the replaced key in silence.

**Fix.** A move's grant takes the place of the enrolment. See [judging an act by its outcome](../../acts-by-outcome.md). Where an identity still cannot be repeated, `replace` and `grant --replaces` say so, and `invite --as` refuses. The heir of an heir's own key counts as the same person, which also covers the devices that have split off already.

The case that first showed the bug moves a device that is not linked to its mover, which [now takes `cancel_unsent`](../move-cancels-unsent-work.md).

**Test.** `TestRandomActsOnAPersonLeaveOneIdentityAndNoWayBackIn` in internal/testing/acceptance/members. `TestTheHeirOfAnHeirsOwnKeyIsTheSamePerson` is beside it.

**Cost.** None known.

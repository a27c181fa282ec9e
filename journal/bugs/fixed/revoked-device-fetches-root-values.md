# revoked-device-fetches-root-values: a revoked device that stayed linked could fetch the root's values

**Status:** fixed.

**Found by** an independent try at breaking [retired-keeper-takes-last-copies](retired-keeper-takes-last-copies.md).

**How it showed.** A phone was revoked, and then got a photo that it had never had (P173). Without groups, every value is in the root.

**Cause.** A former member keeps its session, so that it can hand its values over. Its scopes are empty, but every scope has the root.

**Fix.** Each test of a peer's scope first asks whether the peer is a member.

**Test.** `TestARevokedDeviceFetchesNoValueOfTheRoot`, in internal/testing/acceptance/values.

**Cost.** None.

**An independent try at breaking it.** keep_all with a restart of the hub, and a phone that was revoked while off; neither got the photo.

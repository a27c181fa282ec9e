# live-past-view-misses-group: a live query of a past view missed a change of the device's groups

**Status:** fixed.

**Found by.** An independent check of the clients, on real processes.

**How it showed.** A subscription with `at` and `from` stayed empty after its device had regained the group with the rows. The same query gave them.

**Cause.** Such a view was taken for constant, but it shows only the groups that are followed now.

**Fix.** It runs again when those change.

**Test.** `TestALivePastViewFollowsTheDevicesGroups`.

**Cost.** None known.

**Attempts to break it.** An independent check kept three past views open while the device's groups changed five times, also to `*` and back. Their rows always matched a fresh query's.

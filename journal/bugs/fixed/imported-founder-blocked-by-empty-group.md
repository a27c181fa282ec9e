# imported-founder-blocked-by-empty-group: a device whose first file had lacked a group was held up by every later empty group, even its own

**Status:** fixed.

**Found by.** An independent check that attacked the fixes to revocations, on real processes.

**How it showed.** A second founder imported a northerner's file, and then all that the first founder had. It opened the east, and was then refused revocations and a stricter policy.

**Cause.** The fix of [imported-hub-cancels-unseen-group](imported-hub-cancels-unseen-group.md) caused it. Only a first import could show that a device had had every group.

**Fix.** Any import after which no group is unfetched shows it (`noteHasHadAll` in internal/node/fill.go).

**Test.** `TestAHubThatFilesHaveFilledIsNotHeldUpByItsOwnEmptyGroup` in drop_test.go fails without the fix, since the revocation is refused.

**Cost.** None known.

**Attempts to break it.** An independent check ran the first case again, and it held. An empty group that another device has opened can still hold up a network of files: see [new-group-cancelled-unfetched](new-group-cancelled-unfetched.md).

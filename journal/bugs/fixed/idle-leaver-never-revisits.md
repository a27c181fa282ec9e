# idle-leaver-never-revisits: on an idle link, a device that had left a group never fetched the deletion of its value's row

**Status:** fixed.

**Found by** a test that failed now and then on a busy disk. It failed every time once each fsync was delayed by 0.1 to 0.9 s.

**How it showed.** A follower says that no row names a value, and the device decides to fetch the group. It never asks for the group, and so keeps the value until something else happens on its links (P178).

**Cause.** The groups to linger in are set at the end of a step, and the engine asks for them at the start of the next. On an idle link no step was due. On a fast disk, the steps that follow a start hid that.

**Fix.** A change of those groups asks for a step.

**Test.** `TestADeviceThatHasLeftFetchesADeletionOverAnIdleLink`, in internal/testing/acceptance/values.

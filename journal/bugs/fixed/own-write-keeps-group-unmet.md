# own-write-keeps-group-unmet: on a network of files, a founder who had written first in another's group was refused revocations for good, and passed that on

**Status:** fixed.

**Found by.** An independent check that attacked the fixes to revocations, on real processes.

**How it showed.** A founder entered the first task of a group that a hub had opened, and files then went both ways. It needed `partial` for every revocation. A second founder whose first copy was its export could tighten no policy either, whatever files followed.

**Cause.** The fixes of [revoke-misses-unfetched-new-group](revoke-misses-unfetched-new-group.md) and [lost-peers-file-forgets-narrowing](lost-peers-file-forgets-narrowing.md) caused it. Only a link ended either state.

**Fix.** A file that brings the group, and whose writer did not lack it, ends both. The device's own backup does not end the second.

**Test.** `TestAFileBringsAGroupThatTheFirstFilesWriterHadLeftOut` in drop_test.go fails without the fix, since the revocation is still refused. `TestADevicesOwnWriteDoesNotFetchAGroup` has a file follow a write.

**Cost.** Folder: `old` in `catching-up.json`. An old file counts, as a peer that is out of date does.

**Attempts to break it.** Both first cases now hold. But an independent check found that a file counts as bringing a group even if all that it has of the group is refused. After such a failed import, `revoke --keep-all` cancelled four settled rows that the device had never held. This fix caused that.

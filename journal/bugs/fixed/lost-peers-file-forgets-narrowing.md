# lost-peers-file-forgets-narrowing: a folder that had lost `peers.json`, or was restored from an export, took a group that it had left out for up to date

**Status:** fixed.

**Found by.** An independent check of the operator's tools, on real processes.

**How it showed.** A founder held one row of the south, and ran with `--follow north` while three more settled. `peers.json` was removed, or the founder was restored from its key and its latest export. `revoke --keep-all` then cancelled the three with no warning.

**Cause.** That a held group had been left out was in `peers.json` alone. The fix of [lost-peers-file-forgets-drop](lost-peers-file-forgets-drop.md) made up only for groups of which the log had nothing.

**Fix.** `catching-up.json` has that list too. An export names the groups that its writer lacked, as in [imported-hub-cancels-unseen-group](imported-hub-cancels-unseen-group.md), and a folder that first gets such a group from that file counts it as left out.

**Test.** `TestAGroupThatWasLeftOutStaysSoWithoutTheListOfPeers` in drop_test.go fails without the fix in both cases, since the revocation succeeds.

**Cost.** Folder: `unfetched` in `catching-up.json`. After a restore, the refusals last until a link, or another device's file, brings the group.

**Attempts to break it.** An independent check killed a narrowed founder and removed each of the two files in turn. The revocation was refused, and was allowed after a sync and another kill. But on a network of files, a group that an export wrongly calls lacked keeps its importer from tightening a policy for good.

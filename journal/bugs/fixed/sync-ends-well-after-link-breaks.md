# sync-ends-well-after-link-breaks: `sync` said "In sync" as soon as the peer that it was waiting for went away

**Status:** fixed.

**Found by.** An independent check of the operator's tools, on real processes.

**How it showed.** A device was linked to an idle member, and to one that was 3,994 rows ahead. That one was killed, and `sync` at once exited with 0. It is promised to end well only with what the peers had (P21).

**Cause.** `checkSync` in internal/node/level.go worked out whom it awaited from the links of the present moment.

**Fix.** The node remembers each member that has yet to answer the probe, if it was linked at the first call or has since said that it has more. It is awaited until it answers on any link, refuses, or is revoked. If it does not come back, the command fails and names it.

**Test.** `TestSyncDoesNotForgetAPeerWhoseLinkBreaks` in internal/cli/sync_test.go. Without the fix it fails with "without the office's writes, the state is".

**Cost.** `sync` fails after `--wait` if such a member leaves for good, even where others have brought all that it had. A second run does not wait for it.

**Attempts to break it.** An independent check ran about 330 overlapping syncs among five real processes, and none failed for a peer that had left. One whose source was killed midway failed, as it should. The cost does arise with no fault: of two phones that sync at once, the slower fails if the other finishes and stops, though the hub has brought it everything.

# sync-hides-why-it-is-not-done: `sync` said "nothing has arrived" though a waiting hub had saved its write

**Status:** fixed.

**Found by.** An independent check of restores.

**How it showed.** Against a restored hub, `sync` failed with those words, and its user could not tell that the write was safe. On a hub with a doubt in one group, it said only "In sync".

**Cause.** The command showed the status's `reason` only when it failed while the replica was synced, and had no words for peers that wait.

**Fix.** A `sync` that is level with its peers gives the reason, as an error or a warning. If only the peers wait, it says so, and says that its writes are saved.
It still fails then, since a peer that waits may lack others' work (P36). A phone's `sync` does not tell of its hub's doubt: [doubts are not passed on](../../one-rule-for-old-disks.md), or one thief could unsync everyone.

**Cost.** None.

**Test.** `TestSyncWithAWaitingHubSaysThatTheWritesAreSaved` and `TestSyncNamesWhatTheDeviceIsKnownToLack` in internal/cli.

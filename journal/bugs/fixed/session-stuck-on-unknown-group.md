# session-stuck-on-unknown-group: a write in a group that a hub had not heard of stopped its client for good

**Status:** fixed.

**Found by.** An independent check of session tokens.

**How it showed.** A laptop opened a group, took a write and was lost. A synced hub answered the client with `catching_up` for ever.

**Cause.** The hub waited for the write, and could never be synced in a group that it did not list.

**Fix.** A hub that is synced in the root, and lacks no group, is synced in an unknown one. `--give-up-lost-work` ends such waits in each group, until the replica is next synced there or restarts. Lost writes are told though others are still awaited.

**Test.** `TestASyncedHubTellsOfAWriteInAGroupThatItHasNotHeardOf` and `TestTheOwnersWordEndsAClientsWaitForALostDevice` in internal/testing/acceptance/groups.

**Cost.** None.

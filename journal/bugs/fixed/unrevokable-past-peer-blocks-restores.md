# unrevokable-past-peer-blocks-restores: a revoked thief left a past peer that nobody could revoke, and each restore waited for it

**Status:** fixed.

**Found by** an independent check of restores among liars.

**How it showed.** A stolen key signed a grant and never published it. The new key showed that grant to a hub, and so became one of the hub's past peers. The thief was revoked, but the new key was in no table. A later restore of the hub waited for that key until the owner gave `--accept-old-disk`.

**Cause.** A past peer was let go only when the log showed its own grants to have ended.

**Fix.** The folder remembers who signed the grants that lead from its log to such a peer. The peer counts as revoked once one of them is revoked, none is a member, and the log has all that their revocations keep.
Not to note the peer until its grant has come was simpler. But an honest peer can take a write before that, and a restore must then ask it.

**What is left.** A folder that has no record of the signers still waits for the key, if a peer hands it a list from before the revocation. So does one that met the key under an earlier build. The refusal names the key and the flag, as for [any past peer that is gone](waiting-peer-prolongs-restore.md).

**Test.** `TestAKeeperWhoseGrantNeverCameFallsWithItsGranters` in internal/node.

**Cost.** One small record in the folder's journal, which is written only when such a peer is met.

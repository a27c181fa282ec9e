# revoked-empty-disk-waits: a revoked device that was restored blamed its peers for its wait

**Status:** fixed.

**Found by.** The outside check, with a recorder's seeds 13013 and 13038.

**How it showed.** A revoked member came back with only its key. It answered `catching_up` for as long as it was watched, and said that its peers had yet to catch up, which was false. A client that retried never learnt of the revocation.

**Cause.** A restored folder waits for a member to vouch for it, and nobody does so for a former member. The reason had no case for that.

**Fix.** The reason says that the key is revoked. **The wait is unchanged,** and ends with a withdrawal or `--accept-old-disk`. Peers give a former member nothing beyond its revocation, so it cannot tell whether it has all its own writes, and would answer without them. api.md had promised an end only to the other wait, that of a first download.

**Test.** `TestARevokedDeviceThatIsRestoredSaysWhyItWaits`. The checker's script, which demands an end to the wait, still objects.

**Cost.** None known.

**Attempts to break it.** An independent check served a revoked copy. It gave this reason, also after a kill, and answered with its own writes after a withdrawal or a new grant. A key whose writes are all in a group does not wait at all: [reinstated-empty-disk-forks](reinstated-empty-disk-forks.md).

# half-filled-disk-hears-its-echo: a half-filled disk answers as `synced` once a new device has fetched its half

**Status:** fixed.

**Found by.** An independent check that attacked the fixes to catching up, on real processes. No fix caused it. It is a gap in that of [empty-disks-vouch-for-each-other](empty-disks-vouch-for-each-other.md).

**How it showed.** A device had fetched 244 of the north's 600 rows when its hub went away. A new device of the north got the root from a member of the south, and gave up on the north. The first then linked to it, and after 6 s counted 244 rows with `"synced": true`. The second still named the north as unsynced. Without that link the first waits.

**Cause.** The gate took a peer's rounds for word that the peer holds a group in full. But the rounds are one number for all groups, and a replica that has given up on a group states none.

**Fix.** Each folder records in which groups its first download is complete, in internal/node/fill.go, and states that in `Standing`. A group is *whole* at the founder, and in a folder that has had all that a folder had in which it was whole.
It is *begun* once a peer has offered it at which it is whole or begun, and then only a peer at which it is whole completes it. Until then it is not synced either.
A group that is neither has no known source. Its members make do with each other as before, or a group that no hub has reached could never take in a second device.

**Test.** `TestAHalfFilledDiskIsNotFilledByItsOwnHalf` in filling_test.go is the reproduction, which failed before. `TestTheMembersOfAGroupWithNoKnownSourceFillEachOther` holds the other side.
`TestTwoHalfFilledDisksCompleteEachOther` holds a wait without end that had the same cause. `TestRandomStarts` starts folders of six kinds on random links, and `-starts` gives it more seeds.

**Cost.** Protocol: three fields in `Standing`. Folder: one in `peers.json`, without which a folder that is not being filled counts as whole.
Availability: a new device whose only carrier holds a part of its group now waits for a whole one, or for `--accept-old-disk` on either. A member who lies can cause that where no honest one has the group whole.
The record has since got a second grade and a file of its own: see [sourceless-group-hears-its-echo](sourceless-group-hears-its-echo.md).
A device that has nothing of a group is still synced with a peer that has nothing either, as with any device that has been offline.

**Attempts to break it.** An independent check found that the reproduction holds, and so does a hub that is cut off while it fetches a dropped group again. But the echo remains in a group with no known source, as after the founder's restore from its key, and where the new device began with an import. A half-filled folder that loses `peers.json` answers. And the fix caused a wait: a founder who holds nothing of such a group, and passes by while it is still starting, leaves all its members unsynced and new ones waiting.
Another forged `Standing`. A key that is known to be revoked can have a half-filled group taken for whole. And a key with no right to a group with no known source can mark it as begun, so that its new members wait.

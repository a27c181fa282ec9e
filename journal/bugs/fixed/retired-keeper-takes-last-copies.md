# retired-keeper-takes-last-copies: a group's only keeper left with the last copies of former members' photos, and nothing said so

**Status:** fixed.

**Found by** an independent check of the operator's tools, on the real program.

**How it showed.** A photo's author had left. Then the only hub synced and was revoked by a device with a cache. Every step said that all was well, and the photo was only in the folder that was about to be wiped.

**Cause.** Only an author asked who keeps its values. Once it was revoked, nobody did.

**Fix.** The cuts by which an honest device leaves, `keep_all`, `keep_live` and `keep_cancelled`, are refused while the device may have the last copy of a named value. The node refuses, so `revoke`, `replace`, `propose`, their dry runs and every client do.
A value is safe if the revoker has a lasting copy, or another linked member has read its copy and says that it keeps it. The leaver is asked first what it has. If it is silent, it is taken to have its own values and those of former members.
The ways out are a sync with a keeper, an import of the leaver's export, and `abandon_values`, which the app and the console offer as a box to tick. A thief's cuts are never refused, so claiming a photo gains a thief nothing.

The leaver's own values count too, or the same two revocations in the other order would lose the photo. So do the values of authors that are still members, if the leaver says that it has them: an author may have lost its disk.

**Test.** `TestRevokingTheLastKeeperLosesNoFormerMembersValue` and `TestADeviceLeavesOnlyOnceAnotherKeepsItsLastCopies`, in internal/testing/acceptance/values, and the search `TestNoStoryOfLeaversAndOldBackupsLosesALastCopy`. The command, the app and the console each have one too.

**Cost.** A revoker with a cache must be linked to a keeper, and may take 25 s to ask. Replacing a broken phone with unsent photos needs the flag.
While a row names a former member's value that is lost for good, so does revoking any reader of that group which is not linked.

**What it does not cover.** A member that falsely says that it keeps a value. A keeper that is not linked, with the last copy of a value whose author is still a member and has lost its own. The values of deleted rows. A proposal is checked when it is drafted, and not at `submit`.

**Rejected.** A warning alone was the first attempt, and a script never reads one. Having the revoker fetch the values would put a hub's whole store on a phone, and does nothing for a keeper that is switched off.
Counting such values as the hub's unshared ones would fail every `sync` of a group's only hub. Taking a silent leaver to have every value would refuse whenever anybody's photo is on its way.

**An independent try at breaking the warning.** replace, and a keeper that is switched off; both warned. A keeper with a cache or --follow did not (declining-keeper-takes-last-copies).

**An independent try at breaking the refusal** found [leavers-vouch-for-each-other](leavers-vouch-for-each-other.md) and [revoker-trusts-unread-copy](revoker-trusts-unread-copy.md).

**An independent try at breaking it.** A paused keeper, a revoker with no serve, the way out by import, two keepers in turn and at once, and a damaged copy on the revoker; the first three held. A revoked keeper still vouched (leavers-vouch-for-each-other), and the revoker did not read its own copy (revoker-trusts-unread-copy).

**An independent try at breaking it.** A keeper that was off, with the last copy of a current member's photo; it was lost (offline-keeper-takes-last-copy), unless the author had met the keeper again.

# retired-keeper-takes-last-copies: a group's only keeper left with the last copies of former members' photos, and nothing said so

**Status:** open. `revoke` warns, which is no fix.

**Found by** an independent check of the operator's tools, on the real program.

**How it showed.** A photo's author had left. Then the only hub synced and was revoked by a device with a cache. Every step said that all was well, and the photo was only in the folder that was about to be wiped.

**Cause.** Only an author asked who keeps its values. Once it was revoked, nobody did.

**Tried.** The preview of a revocation asks the linked members about the former members' values that the revoker does not keep. It counts those that no other member keeps and that the key does not deny keeping, and says how to save them. The revocation still goes through, and no member fetches the values.

**Test.** `TestBugRevokingTheLastKeeperLosesAFormerMembersValue`, in internal/testing/acceptance/values, demands that the revocation is refused or that the photo outlasts the keeper. It passes if the revoker fetches everything.
`TestRevokingTheLastKeeperOfAFormerMembersValueIsWarnedOf` shows the warning.

**Cost.** Such a preview may take 3 s longer. If the key and every keeper are out of reach, it warns though another copy may exist.

**Rejected.** Refusing the revocation, which would let a thief keep its grant by claiming a photo. A revocation deletes nothing, and the product cannot stop a wipe.
Counting such values as the hub's unshared ones would fail every `sync` of a group's only hub.

**Left to try.** Having the revoker fetch such values first, and hold them outside its cache until a keeper has them.
Or refusing only `--keep-all`, which is how an honest device leaves, unless the owner accepts the loss. A thief could still be cut at once. `replace --keep-all` needs the same.

**An independent try at breaking it.** replace, and a keeper that is switched off; both warned. A keeper with a cache or --follow did not (declining-keeper-takes-last-copies).

# declining-keeper-takes-last-copies: the last holder of a former member's photo went unmentioned once it had a cache, or had left the group

**Status:** open. `revoke` warns, which is no fix.

**Found by** an independent try at breaking [retired-keeper-takes-last-copies](retired-keeper-takes-last-copies.md).

**How it showed.** The preview of its revocation gave no warning.

**Cause.** An audit's answer did not tell "no lasting home" from "no copy".

**Tried.** A new answer, 4, says that the device has a copy for which it is no lasting home. So the preview warns. The revocation still goes through, and the photo is lost once the device is wiped.

**Test.** `TestBugRevokingTheLastHolderWithACacheLosesAFormerMembersValue`, in internal/testing/acceptance/values. `TestRevokingTheLastKeeperOfAFormerMembersValueIsWarnedOf` shows the warning. Neither has a holder that has left the group.

**Cost.** One more value of a byte on the wire. No release sends audits.

**Left to try.** What is left for [retired-keeper-takes-last-copies](retired-keeper-takes-last-copies.md), with a holder that gives answer 4 counted as a keeper is.

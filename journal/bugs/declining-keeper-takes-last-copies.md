# declining-keeper-takes-last-copies: the last holder of a former member's photo went unmentioned once it had a cache, or had left the group

**Status:** fixed.

**Found by** an independent try at breaking [retired-keeper-takes-last-copies](retired-keeper-takes-last-copies.md).

**How it showed.** The preview of its revocation gave no warning.

**Cause.** An audit's answer did not tell "no lasting home" from "no copy".

**Fix.** A new answer, 4, says that the device has a copy for which it is no lasting home.

**Test.** `TestRevokingTheLastKeeperOfAFormerMembersValueIsWarnedOf`.

**Cost.** One more value of a byte on the wire. No release sends audits.

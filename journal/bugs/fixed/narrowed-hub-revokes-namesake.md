# narrowed-hub-revokes-namesake: on a hub that left a group out, a name meant the wrong device

**Status:** fixed.

**Found by.** An independent check of the operator's tools, on real processes.

**How it showed.** A hub had named a Sam in each of two groups, and then followed only one. `revoke Sam` revoked the other Sam without asking.

**Cause.** Names stay in their groups, and the command took the only match that it could see for the only one.

**Fix.** A match is `partial` if the replica lacks a group in which it could revoke. Every command that acts on a name then asks, or with no terminal wants the key.

**Test.** The script namesake_unfollowed, in internal/cli/testdata.

**Cost.** A script on such a device must give keys.

**An independent try at breaking it.** A lead that had been narrowed and then widened offline, with both names given by another device; revoke asked for the key.

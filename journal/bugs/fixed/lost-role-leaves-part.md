# lost-role-leaves-part: a reader that lost its role in mid-fetch kept a part, and failed `verify` and `export`

**Status:** fixed.

**Found by** an independent check of erasable values.

**How it showed.** A medic fetched her own released value back, and lost the role meanwhile.

**Cause.** The want ended and the part stayed. Any part of an own, unshared value passed for a lost value.

**Fix.** A sweep deletes the parts that the device may not fetch, unless they have been whole. Only such a damaged copy counts as lost.

**Test.** `TestAPartGoesWithTheRoleThatFetchedIt` in internal/values.

**Cost.** None.

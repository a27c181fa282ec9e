# partial-revoke-skips-hand-over: a revocation of one scope ended a device's last grant, and asked for none of its photos

**Status:** fixed.

**Found by.** An independent check of leavers.

**How it showed.** `revoke sam --keep-all --scope north` exited with 0, though Sam was then no member and had the last copy of a photo.

**Cause.** The hand-over and the API's warning went by the flags.

**Fix.** Both go by whether the key is left with a grant.

**Test.** internal/cli/testdata/last_grant.txtar.

**Cost.** Such a revocation can now exit with 3.

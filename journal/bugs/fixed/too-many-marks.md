# too-many-marks: a thief could make its revocation too large to write

**Status:** fixed.

**How it showed.** A steward wrote four branches in each of 2,049 groups. `revoke` failed with "the number of marks is 8196, above the limit of 8192". With long names, 1,400 groups passed the limit on bytes.

**Cause.** The plan marked every tip that it kept, with no bound.

**Fix.** It marks the groups in which the key wrote first, as many as fit by number and by size, and warns that the work in the rest is cancelled.

**Test.** `TestAThiefCannotMakeItsRevocationTooLarge` in internal/core/ledger/revoke_test.go. It fails without the fix with "too large: the operation has 1092378 bytes". The first reproduction now passes.

**Cost.** None known.

**Attempts to break it.** An independent check read it, and undid it to see its test fail. No fault was found.

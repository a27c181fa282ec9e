# many-scopes-cannot-replace: a replacement failed if it needed over 64 of the replacer's grants

**Status:** fixed.

**Found by.** An independent check of membership, on real processes.

**How it showed.** A lead with a grant in each of 70 groups could not replace a coordinator of those groups. The error said "split it".

**Cause.** All the new grants in one partition went into one operation, which may use 64 grants.

**Fix.** A granter with more than 64 grants makes grants for more than 64 roles and scopes, and their names, 64 at a time, in one save.

**Test.** `TestGrantsThatNeedManyOfTheGrantersOwnAreSplit`, in internal/node.

**Cost.** None.

**An independent try at breaking it.** 135 named grants, and the new device's join; it got all 135.

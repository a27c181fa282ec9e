# recall-flag-spoils-old-logs: the log of a build in between was taken for damaged, where it should have been refused

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [repair-lets-thief-lure](repair-lets-thief-lure.md), on real processes. That fix had caused it.

**How it showed.** A folder of e51d6b9c that held a grant failed with "the log is damaged".

**Cause.** The log's records had gained a flag, and its version had not been raised.

**Fix.** As for [old-revocation-taken-for-damage](old-revocation-taken-for-damage.md).

**Test.** As there.

**Cost.** As there.

**Attempts to break it.** An independent check reran the case, and the folder was refused as of another version. See [old-revocation-taken-for-damage](old-revocation-taken-for-damage.md) for the rest.

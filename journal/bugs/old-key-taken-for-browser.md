# old-key-taken-for-browser: one key in 1,024 from the first release is refused as a founder's

**Status:** open.

**Found by.** The design of [the browser's mark](../browser-replica.md).

**How it showed.** `init --founder` and `founders change` say that the key is a browser's.

**Cause.** A browser's key is known by ten zero bits, and the first release did not avoid those.

**Fix.** None was built. The key alone cannot tell the two apart. What is left to try is an override in both calls, or a statement that the key's own device signs.

**Test.** `TestBugAnyKeyOfTheFirstReleaseMayBeAFounders`, in internal/store/replica.

**Cost.** None.

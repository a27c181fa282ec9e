# upgrade-keeps-old-fold: a folder from before the rule of stale inserts shows other rows than a fresh replica with the same heads

**Status:** fixed.

**Found by.** An independent check of the fixes to rows, on real processes.

**How it showed.** Under the build before, one transaction replaces an order and puts its line back with its count of 40. After the upgrade that folder shows 40, a fresh replica shows 0, and `verify` fails. Neither build was released.

**Cause.** The rule changed what signed operations meant, and no format's number changed with it. The old writer had signed an addition of 0 to a count that had now become stale.

**Fix.** The fix of [stale-insert-adds-up](stale-insert-adds-up.md) was undone, so no insert is stale. Operations mean what they did before it.

**Test.** `TestALineThatIsSavedBackWithItsOrderKeepsAllAdditions` in nested_keys_test.go holds that such a line is signed as before, and keeps its count. It gives 40 for 44 without the fix. The upgrade itself was run again with a real build from before the rule, and has no test in the tree.

**Cost.** [stale-insert-adds-up](stale-insert-adds-up.md) is open again. The few unreleased builds that had the rule have the same format numbers, so their folders are not refused, and must not be used.

**Attempts to break it.** The versions have since been raised. An independent check found that folders, exports and peers of e51d6b9c are now refused, and that the case passes within this build.

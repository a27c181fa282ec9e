# inherited-identity-runs-call-twice: a repeated call ran twice if the device had inherited an identity in between

**Status:** fixed.

**Found by** an independent check of procedures.

**How it showed.** 60 were taken for 30.

**Cause.** A call was known by `author()`, which had changed.

**Fix.** The id is looked for under `author()`, the device's own key, and any other identity under which this device has signed that call. See [the rule](../../a-call-is-its-insert.md).

**Test.** `TestARepeatFindsItsCallAfterTheDeviceHasInheritedAnIdentity`.

**Cost.** The same one query.

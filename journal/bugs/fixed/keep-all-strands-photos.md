# keep-all-strands-photos: `revoke --keep-all` said that all the work was here while photos were on their way, and they never came

**Status:** fixed.

**Found by** an independent check of revocations.

**How it showed.** On a slow link the row had come and its photo had not. The photo was still missing 35 s later.

**Cause.** The preview looked only at operations, and a former member had no session for values.

**Fix.** The preview counts the key's missing values, warns, and is not `linked` while there are any. A former member keeps its session with no rights: it is asked for the values that it has written or offers, and its claims are ignored.

**Test.** `TestARevokedDeviceStillHandsOverTheValuesOfItsLiveRows`, and `TestADryRunDoesNotCallADevicesWorkHereWhileAValueIsNot`.

**Cost.** A revoker with a cache is warned of each large value that it has not fetched, though a hub may have it.

**An independent try at breaking it.** Revoked an unlinked device whose photo had come in part by file; it warned.

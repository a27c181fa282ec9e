# unlinked-device-erases-live-photo: a device with no link erased the only copy of a photo whose thief had been revoked in time

**Status:** fixed.

**Found by** a model of erasure, and reproduced through the Go library.

**How it showed.** An author hears of a thief's deletion, and then runs with no link for the whole wait. The thief is revoked at once. The author erases the only copy, and the row comes back without it (P179).

**Cause.** A device's own running time ended a wait whether or not the device was synced.

**Fix.** A device erases only while it is synced in the value's group, unless nobody else may read the group.

**Test.** `TestADeviceWithNoLinkDoesNotEraseTheOnlyCopyOfALivePhoto`, in internal/testing/acceptance/values, and the checker's story "a device that is not synced erases nothing".

**Cost.** A device that never links again no longer erases. It has the alert `overdue_erasure`.

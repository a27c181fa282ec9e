# revived-revocation-unheard: a device that had seen its revocation lifted never heard that it was in force again

**Status:** fixed.

**How it showed.** It was found by reading, while fixing [cancelled-grant-unheard](cancelled-grant-unheard.md). A revocation was withdrawn, or its author was revoked, and
that was later undone. The phone went on showing its group and taking writes.

**Cause.** A former member could read only up to the revocation itself, which it had long had.

**Fix.** It may read up to the operation that undid the lifting, followed through any number of such steps. A revocation of the revoker counts only if it would have
cancelled the revocation.

**Test.** `TestADeviceHearsThatItsRevocationIsInForceAgain` in groups_rights_test.go. It fails without the fix with "it did not come about within 30s that the phone
follows no group".

**Cost.** At first only the latest 256 withdrawals, and the latest 256 revocations that do not stand, were looked at. That limit is gone.

**Attempts to break it.** An independent check ran histories with two revocations, and with two causes of one cancellation, and found a leak:
[reads-past-standing-revocation](reads-past-standing-revocation.md). The limit of 256 can be reached by one thief: [old-lifting-unheard](old-lifting-unheard.md).

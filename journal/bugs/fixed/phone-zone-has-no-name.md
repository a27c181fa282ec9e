# phone-zone-has-no-name: a phone whose time zone has no name could not open its replica

**Status:** fixed.

**Found by.** An independent reading of what the code assumes of other software.

**How it showed.** By reading: `SetTimeZone("GMT+05:30")` failed, and so did every `Open`.

**Cause.** Java and iOS spell a zone with no name as an offset, which Go's list lacks.

**Fix.** `SetTimeZone` takes such an offset. Its error offers that for a zone which is newer than the build.

**Test.** `TestLocalTimeOnAPhoneIsNeverSilentlyUTC` in mobile.

**Cost.** None.

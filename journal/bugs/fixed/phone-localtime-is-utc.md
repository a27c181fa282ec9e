# phone-localtime-is-utc: on phones, SQL's `'localtime'` was UTC

**Status:** fixed.

**How it showed.** By reading: a default of `date('now', 'localtime')` would have synced the wrong day.

**Cause.** SQLite takes Go's `time.Local`, which Go sets to UTC on Android and iOS.

**Fix.** `SetTimeZone` sets it, and on a phone `Open` fails until then. To read the zone from the system would take cgo, or files and programs that no test here can try. Nothing has run on a phone.

**Test.** `TestLocalTimeOnAPhoneIsNeverSilentlyUTC`, in mobile.

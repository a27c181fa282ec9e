# plain-column-value-stays-home: once the last erasable column was dropped, a new device fetched no value that a plain column named

**Status:** fixed.

**Found by** an independent attempt to break the rule for last copies.

**How it showed.** Its backup lacked the photo, with no warning.

**Cause.** A device kept values only if the present schema had an erasable column.

**Fix.** It does if any version has had one.

**Test.** `TestANewDeviceFetchesValuesOnceTheLastErasableColumnIsDropped`.

**Cost.** None.

**An independent try at breaking it.** One handle copied to a plain column, and one written offline while the last erasable column was dropped; a new device fetched both.

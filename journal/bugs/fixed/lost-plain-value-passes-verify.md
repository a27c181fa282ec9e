# lost-plain-value-passes-verify: `verify` passed though the device had lost an own value that a plain column names

**Status:** fixed.

**Found by** an independent attempt to break the fix of upgrade-calls-erased-values-lost.

**How it showed.** The file was gone, `verify` said "All is well", and `export` gave exit 0.

**Cause.** That fix excused every plain column.

**Fix.** It excuses only a handle that a later write has copied to a plain column.

**Test.** `TestALostValueIsTheDevicesOwnIfItWasStoredForAPlainColumn`.

**Cost.** A value that only such a copy names, and whose whole file is gone, gets only `export`'s warning. It cannot be told from one that d1b82ab3 erased.

**An independent try at breaking it.** The row changed its key before the file was lost; verify passes again: see rekeyed-plain-value-passes-verify.

# key-only-restore-gives-up: a device that was restored from its key gave up on an absent peer after 5 s, and forked its key

**Status:** fixed.

**Found by.** A tester who recorded what clients were told while real processes failed.

**How it showed.** A phone started from its key alone, with two peers. One brought its first write, and the other, which alone had its second, was paused. After 5.5 s it answered without that write, as `synced`, and its next write forked its key.

**Cause.** The fixes of [given-up-peer-vouches](given-up-peer-vouches.md) and [export-restore-answers-when-cut-off](export-restore-answers-when-cut-off.md) made a replica wait as a copy only on its owner's word, or after an import.

**Fix.** A replica that is still waiting becomes a copy when a peer brings it an operation of its own key, unless its log was cut or it had dropped that group. It remembers that in `peers.json`.
The file is written beside the log and not before it, so a crash in those milliseconds forgets it. A device none of whose writes is with a peer that it reaches cannot be told from a new one.

**Test.** `TestADeviceThatIsRestoredFromItsKeyWaitsAsACopyDoes` in catchup_test.go fails without the fix with "the copy takes writes without its own acknowledged one".

**Cost.** Availability: such a device waits for every address that it is given, as a copy does. So does one whose stolen key has written while it was off.

**Attempts to break it.** None yet.

# key-only-restore-gives-up: a device that was restored from its key gave up on an absent peer after 5 s, and forked its key

**Status:** fixed.

**Found by.** An independent check that recorded what clients were told while real processes failed.

**How it showed.** A phone started from its key alone, with two peers. One brought its first write, and the other, which alone had its second, was paused. After 5.5 s it answered without that write, as `synced`, and its next write forked its key.

**Cause.** The fixes of [given-up-peer-vouches](given-up-peer-vouches.md) and [export-restore-answers-when-cut-off](export-restore-answers-when-cut-off.md) made a replica wait as a copy only on its owner's word, or after an import.

**Fix.** A replica that began empty, and is still waiting, becomes a copy when a peer brings it an operation of its own key. It remembers that in `peers.json`.
The file is written beside the log and not before it, so a crash in those milliseconds forgets it. A device none of whose writes is with a peer that it reaches cannot be told from a new one.
At first any folder became a copy in that way. A random run with groups, which restores old folders without saying so, then hung while a device waited, so that was taken back. An old folder that is not known for a copy waits as before, for the writes that members prove.

**Test.** `TestADeviceThatIsRestoredFromItsKeyWaitsAsACopyDoes` in catchup_test.go fails without the fix with "the copy takes writes without its own acknowledged one".

**Cost.** Availability: such a device waits for every address that it is given, as a copy does.

**Attempts to break it.** An independent check killed the device while it waited, and started it with fewer peers, and it went on waiting. But the fix makes it wait without end if its only peer has restarted and misses a peer of its own (restored-key-waits-for-ever), and a command without `serve` still forks its key (command-forks-half-filled-folder).

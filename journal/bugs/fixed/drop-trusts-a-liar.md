# drop-trusts-a-liar: a peer that lied in its confirmation could have a device delete the only copy of its own write

**Status:** fixed.

**How it showed.** By reading: a drop went ahead on one peer's word. The test has the confirming peer go away for good, which comes to the same.

**Cause.** No answer can prove that a peer will keep something.

**Fix.** Before the new log takes the old one's place, the group's operations that began on this device are written to the export file `dropped.*.ops`, which nothing removes. If that fails, so does the drop.

**Test.** `TestADropSetsTheDevicesOwnWritesAside` in drop_test.go. It fails without the fix with "the write is gone".

**Cost.** A drop frees less, and leaves the device's own rows of the group readable in its folder. A person has to import the file. Others' operations are not kept, so an own write whose parent only this device held cannot be imported until that parent's author brings it.

**Attempts to break it.** An independent check only read it. The file is durable before the new log is committed, no start removes it, and submitted proposals are in it. Nothing was found beyond the cost above.

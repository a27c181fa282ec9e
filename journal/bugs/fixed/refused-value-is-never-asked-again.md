# refused-value-is-never-asked-again: after one failed read, a value did not travel while the link lasted

**Status:** fixed.

**Found by** an independent attempt to break the rule for last copies.

**How it showed.** The author was out of file descriptors for 3 s, and the hub still lacked the photo 70 s later.

**Cause.** A refused peer asks again only on an announcement. Repeated offers had hidden that, until the fix of values-lag-on-lossy-links removed them.

**Fix.** A device announces again what it could not give, and an audit has its receiver ask.

**Test.** `TestAValueThatCouldNotBeReadOnceStillTravels`.

**Cost.** None.

**An independent try at breaking it.** The author's file was moved away for 4 s and put back; the author counted it missing, sync warned, and it travelled only after a restart. A shortage of file descriptors was not tried.

# scrub-starts-afresh: a device that ran only briefly never checked the later part of a long log

**Status:** fixed.

**How it showed.** An independent check suspected it, and reading the code bore that out. It was not run with a long log.

**Cause.** The background pass began at the first operation at every start, and checks 16,384 in ten seconds. So decay further on could lie unnoticed until the peers that had good copies were gone.

**Fix.** The first pass of a run begins at a random place, and a whole one follows it with no rest.

**Test.** `TestBriefRunsScrubEveryPartOfALongLog` in internal/node/repair_test.go checks only the choice of that place. It fails with "the passes begin only at" if that is always the first operation.

**Cost.** A long run checks part of the log twice on its first day.

**Attempts to break it.** An independent check only read it, for an empty log and for a first pass that begins at the last stretch, and found nothing. A run of under ten seconds checks nothing in the background, as before.

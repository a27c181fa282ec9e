# standing-flag-accepts-every-restore: `--accept-old-disk`, left in a service's file, accepted every later restore

**Status:** fixed.

**Found by.** An independent check of restores, on real processes.

**How it showed.** A hub that still had the flag was restored again, and answered without its own write. `--give-up-lost-work` likewise forgot every later cut.

**Cause.** The flags were acted on at every start.

**Fix.** The floor notes that the flags have been spent, until a start comes without them. A backup carries that note, so its restore ignores the flags, and the refusal says how to give the word anew. A command's flag and the API's call always count.

**Test.** `TestAnOptionThatIsLeftOnAcceptsNoLaterRestore` in internal/testing/acceptance/catchup.

**Cost.** A program that always sets the option now waits at a later restore.

**What is left.** An empty folder, or a backup from before the flag was first given, cannot tell a flag that was left from one that was just added. Only a flag that names its event, by a code from the refusal, would end that. It would break every documented use, and was not built.

**An independent try at breaking it.** A backup of a killed service, restored and started twice with the flag; it waited both times.

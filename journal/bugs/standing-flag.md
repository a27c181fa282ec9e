# standing-flag: `--accept-old-disk`, if left in a service's file, counts again after the whole disk is restored

**Status:** open.

**Found by** an independent check of restores.

**How it shows.** A hub is restored, and its owner adds the flag to the service. The same backup is later put back. The hub answers at once without its later write, and forks its key.

**What is fixed.** Only the folder knew that the flag was spent, and a restore takes that back. `serve` now keeps a mark in the user's cache folder too, so the flag stays spent when only the replica's folder or its disk is restored. `TestAStandingFlagIsIgnoredWhateverTheFolderRemembers` in internal/cli shows that.

**Why the rest is open.** If the cache folder is lost as well, or the service's user has none, the second start is the same as the first in all that the machine can see. The same goes for an app that always sets `Options.AcceptOldDisk`. The fix that is left is to take the word only from a command or a call, and never from a start's options. That breaks each script and app that gives it so today, and has not been made.

**Test.** `TestBugAStandingFlagIsIgnoredAfterTheWholeDiskIsRestored` in internal/cli.

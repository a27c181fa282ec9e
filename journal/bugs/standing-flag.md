# standing-flag: `--accept-old-disk`, if left in a service's file, counts again after the whole disk is restored

**Status:** open.

**Found by** an independent check of restores.

**How it shows.** A hub is restored, and its owner adds the flag to the service. The same backup is later put back. The hub answers at once without its later write, and forks its key.

**What is fixed.** Only the folder knew that the flag was spent, and a restore takes that back. `serve` now keeps a mark in the user's cache folder too, so the flag stays spent when only the replica's folder or its disk is restored. `TestAStandingFlagIsIgnoredWhateverTheFolderRemembers` in internal/cli shows that.

**Why the rest is open.** If the cache folder is lost as well, or the service's user has none, the second start is the same as the first in all that the machine can see. The same goes for an app that always sets `Options.AcceptOldDisk`. So every fix must refuse the first start too: `serve --accept-old-disk` on a folder that has just been restored, which the released manual allows.

| remedy | what it breaks |
| --- | --- |
| Take the word only from a command or a call | Every script and app that gives it at a start. Ten of the outside check's stories do |
| Take it only with a code that the refusal prints | The same, and it is more work for the owner than `tidewatch status --accept-old-disk` |
| Take it only once this folder has waited in a run without the flag | Each script that restores and starts in one go. An owner who has read the refusal would notice nothing |
| Take it only if a mark in the cache folder shows an earlier start without the flag | A restore to a new machine or path. A backup of the whole disk also brings the mark back |

The third breaks least, and is the one to take if that break is accepted. The guide to restoring gives the word by a command, which cannot be left standing.

**Test.** `TestBugAStandingFlagIsIgnoredAfterTheWholeDiskIsRestored` in internal/cli.

# full-disk-forgets-copy: a copy that first caught up on a full disk forgot that it was one

**Status:** fixed.

**Found by.** An independent check of the operator's tools, on real processes, who attacked the fix of [full-disk-unmarks-folder](full-disk-unmarks-folder.md).

**How it showed.** An old copy was first served on a full disk, and caught up. After room was made and it was restarted, a ticket that had been used since the copy let in a second device. If that first run had `--follow`, the next answered without the device's own write in another group.

**Cause.** The folder's mark is overwritten in place, which a full disk allows. The files that say that its tickets are void, and that it is still old in other groups, are replaced, which it does not. The mark did not wait for them.

**Fix.** The replica remembers that it has failed to save those, and `DB.SaveCopied` tries again. `serve`, `sync` and a confirmed write mark a copy only once that has succeeded. `serve` tries every second.

**Test.** `TestACopyIsNotMarkedUntilItHasSavedThatItIsOne` in internal/cli fails without the fix with "the copy is marked, though invites.json is not saved", and likewise for catching-up.json.

**Cost.** Availability: a copy that is stopped while its disk is still full waits as a copy at its next start too. So does one whose invites.json cannot be read, until that is deleted as the log advises. An app that sets `Copied` itself has to call `SaveCopied`, which `mobile` does not offer.

**Attempts to break it.** An independent check tried five more ways on a full disk: `sync` with and without `serve`, room made while it ran, and kills, with and without `--follow`. The used ticket stayed void, and the narrowed copy still waited.

# power-cut-empties-values-put-back: a keeper confirmed a photo whose file had never been fsynced

**Status:** fixed.

**Found by** an independent check of power cuts.

**How it showed.** A keeper's owner copied `values/` back from a backup. The keeper confirmed a photo to a member's `wipe`, and then lost power. The photo's file was empty, and no device had the photo.

**Cause.** A keeper took every whole file for saved. Only a folder that counts as a copy is fsynced at the start, and putting back some values leaves no such sign.

**Fix.** Before it confirms an offer, a keeper fsyncs each file and then the folder, and confirms nothing whose fsync has failed.

**Test.** `TestAKeeperConfirmsAnOfferOnlyAfterAnFsyncOfTheFileAndItsName` in internal/values.

**Cost.** One fsync of a clean file for each value that is handed over, and one of the folder for each offer.

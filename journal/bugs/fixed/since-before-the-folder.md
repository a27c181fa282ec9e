# since-before-the-folder: a cut by a time from before the folder was filled cancelled all of a key's work, and did not say why

**Status:** fixed.

**Found by.** An independent check of the operator's tools, as a lead that a test then confirmed.

**How it showed.** On a device that had joined, or been restored, after the theft, `since` kept nothing. The dry run gave the true count, and no reason.

**Cause.** `since` goes by this folder's times of receipt, as it is documented to, and those were all later. No other time can be trusted.

**Fix.** The cut is still what the documents say. It now warns if the key's work claims to be earlier than a time at which the folder was empty, and says what to do instead.

**Test.** `TestATimeFromBeforeTheFolderWasFilledWarns`.

**Cost.** None known.

**Attempts to break it.** An independent check tried restores from an export and from a peer, and a deleted log. It warned, or kept the old times. In a group that was first fetched after the time, the cut cancels honest work with no such warning, though the dry run lists it.

# damaged-keeper-frees-last-copy: a follower whose file was damaged said that it kept the value, so a leaver deleted the last sound copy

**Status:** fixed.

**Found by** an independent attempt to break the rule for last copies.

**How it showed.** The file had been cut short.

**Cause.** The answer went by the name of the file.

**Fix.** A follower reads and verifies a value before it answers an offer. A file that is too short counts as a part from the start.

**Test.** `TestADamagedCopyDoesNotFreeASoundOne`, and `TestAKeeperWhoseFileIsCutShortFetchesItAgain`.

**Cost.** One reading of each offered value, at most every ten minutes.

**What failed, and wrong guesses.** An audit still goes by lengths, so an author can count as shared a copy with a bad bit that nobody has read. An author deletes nothing on that word, and a hub would have to read all of each phone's photos for each link.

**An independent try at breaking it.** A flipped bit near the end of a running follower's copy, with the author away; the leaver let go, and the follower gave the right bytes.

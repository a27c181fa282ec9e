# hidden-row-doubles-applied-addition: `tidewatch_hidden` showed an applied addition twice

**Status:** fixed

**Found by** an independent check of conflicts, which saw 32 for 16 twice in random stories.

**How it showed.** A thief entered a row again, a stranded +16 was applied to that row, and its parent was deleted. After the thief's revocation the hidden row had 32.

**Cause.** The write and its application then belong to one life. An application leaves its counts to its write only in a row that shows.

**Fix.** The listing takes out the second of the two, so a hidden row has what it would have if it came back.

**Test.** `TestAHiddenRowHasAnAppliedAdditionOnce`. A random search gave 32 in 8 stories of 400 before, and in none after.

**Cost.** One look-up for each hidden row, in a database that has settlements.

# moved-member-shows-dead-grant: a volunteer who was moved to another group while offline was refused by every third group's device

**Status:** fixed.

**Found by.** An independent check, by reading, and then on real processes.

**How it showed.** A volunteer held a grant in one group, and then one in another. The first was revoked while its phone was off. It came back with the address of a device of a third group,
which refused it for good. So it got nothing of the root and found no hub, against P8, P108, P114 and P129.

**Cause.** A reader that was refused showed only the earliest grant that was live in its own log. The sender had a notice against that one, but no operation from which the reader could learn of it.

**Fix.** A reader that is still refused 2 seconds later shows up to 8 other grants, one for each scope before any further one, and the latest first (`showSpares` in engine/access.go). It also adds them to its answer when a busy listener asks for credentials.

**Test.** `TestAMemberWhoHasLostItsFirstGroupIsLetInByAnotherGrant` in notices_test.go fails without the fix. The independent check's reproduction passes, with and without discovery. No test has the busy listener.

**Cost.** Such a device waits 2 seconds on each link, until it has met a hub or a member of the group that it lost. One that has lost all nine of the grants that it shows, and has a tenth, still needs the address of such a peer.
The further grants go only to peers that could have had them by starting a list. No format has changed.

**Attempts to break it.** An independent check tried 14 variants on real processes, among them twenty groups, eight of nine grants lost, a dozen top-ups, two moved devices, a restart and `--follow`. Each live member was let in within 4 seconds, and one that had lost every grant was refused. The busy listener was not tried.

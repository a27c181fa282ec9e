# contacts-say-never-of-old-build: a member on an older build was listed as never in touch

**Status:** fixed.

**Found by.** An independent check of upgrades.

**How it showed.** A phone on an earlier release called its hub, which raised `older_peer` and listed the phone's last contact as never.

**Cause.** The engine forgets a link that it drops, before the node asks about that link.

**Fix.** The engine hands over its last word on the peer with the drop, whatever the reason. `unsent` is NULL for a device that was not syncing and has listed nothing. A hub's failure to answer is also told on one line now.

**Test.** `TestAMemberOnAnOlderBuildIsListedAsInTouch` in internal/node.

**Cost.** None. The reports between hubs keep their form.

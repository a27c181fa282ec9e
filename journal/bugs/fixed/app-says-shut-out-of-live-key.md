# app-says-shut-out-of-live-key: the volunteers' app said that a stolen phone was shut out while it had another role

**Status:** fixed.

**Found by.** An independent check of the clients and the apps, on real processes.

**How it showed.** North's coordinator revoked the phone of a volunteer who also helps in the south. The app said "The old phone is shut out", and the thief went on reading and writing.

**Cause.** A revocation ends only the grants that its author outranks. The app's preview, its confirmation and the person's sheet did not look at the key's other grants.

**Fix.** All three name the roles that stay live. A phone that does not follow every group speaks only of the groups that it follows.

**Test.** `TestTheAppDoesNotCallAPhoneShutOutThatHasAnotherRole`, in e2e/field.

**Cost.** With groups, a coordinator of one group always gets that reservation, since her phone cannot know of other groups' grants.

**Attempts to break it.** An independent check revoked phones that had top-ups, a role in another group or in `*`, or a role that was granted after the preview. The app named exactly the roles that stayed live.

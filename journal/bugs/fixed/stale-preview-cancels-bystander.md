# stale-preview-cancels-bystander: confirming a preview cancelled other members' work that had arrived since

**Status:** fixed.

**Found by.** An independent check of the command line and the console.

**How it showed.** While `revoke` waited for an answer, an honest member wrote under a grant from the thief. The answer cancelled her rows too.

**Cause.** `tips` counted as a confirmation of whatever the cut cancelled by then.

**Fix.** A request names the `bystanders` that were shown, and is refused if there are others when it is signed. The command line, the console and the volunteers' app pass them on.

**Test.** `TestACutThatCancelsAnotherMembersWorkMustBeConfirmed` in internal/node.

**Cost.** A program that signs `tips` must also pass `bystanders`, if the dry run has any.

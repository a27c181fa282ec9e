# unfollowed-grants-show: a narrowed hub called a revoked grant live

**Status:** fixed.

**How it showed.** On a hub that was narrowed to the north, `tidewatch_grants` and `tidewatch_hidden` had out-of-date rows of the south, in an answer that was `synced`.

**Cause.** Only the app's own tables left out the groups that are not followed.

**Fix.** The tables of grants, revocations, forks and hidden rows leave them out too, and are brought up to date when the followed groups change.

**Test.** `TestAGroupThatIsNotFollowedReadsAsEmptyInEveryTable` in groups_agree_test.go, which is the first reproduction with more checks. It fails without the fix with
"has the revoked grant as".

**Cost.** A change of the followed groups goes over every grant once.

**Attempts to break it.** An independent check narrowed a device, and read its grants and names, in the present and in a past view. A grant that lay in the root, and that a lead of the south had revoked meanwhile, read as revoked. Two holes showed: [unfollowed-row-has-author](unfollowed-row-has-author.md), and [narrowed-device-lacks-role](narrowed-device-lacks-role.md), which the fix caused. Forks were only read in the code. With the fix undone, its test fails.

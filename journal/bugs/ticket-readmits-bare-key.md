# ticket-readmits-bare-key: another group's ticket lets a revoked key back in, from a folder that holds none of its grants

**Status:** open. It is what the fix of [ticket-readmits-unaware-key](ticket-readmits-unaware-key.md) leaves.

**Found by.** The author of that fix, with a test.

**How it showed.** A volunteer of the south was revoked. Her key alone was put in a new folder, which spent a ticket of the north's coordinator. Whoever else has that key is then a member too.

**Cause.** Notices name grants, and neither the inviter nor this folder knows which grants were the key's.

**What was tried.** The claims of that fix were built, and need the grants. The rest was only reasoned: a notice could name the keys too.
That would tell every member which keys each group has revoked, and the inviter could not check that the issuer outranked a grant of which it knows nothing.

**Test.** `TestBugATicketReadmitsARevokedKeyThatHasLostItsLog` in bug_ticket_readmits_bare_key_test.go is expected to fail.

# reads-to-later-revocation: a former member can read up to a later revocation, if its first was undone by someone who had not seen that

**Status:** fixed.

**How it showed.** A lead revoked a coordinator, and a founder later repeated that. The first revocation was then withdrawn concurrently with the second, or fell with the lead's suspension, or became a leftover when the lead was revoked. In each case the coordinator could read up to the second, though it had never been a member again. The promise is that it reads nothing beyond its revocation.

**Cause.** These are the cases that [reads-to-repeated-revocation](reads-to-repeated-revocation.md) left, together with that of a key that thousands of barriers concern. A device learns of a revocation by reading its whole past. Here it may never be sent the first, or may have seen it undone, so it needs the second.

**What was tried.** The smaller answer was tried, by taking the three exceptions out of `endedThroughout`. This bug's test then passes, but `TestWhatAFormerMemberMayReadTellsItSoWhateverElseItHolds` fails with "seed 11: a device that has read up to 8 takes itself for a member". Such a device takes writes that are cancelled everywhere else, which is [old-lifting-unheard](old-lifting-unheard.md) again, so that was not kept. No fixed limit on reading will do for both: a device that has got the lifting elsewhere needs the second revocation, and can take that only with its past.

A second attempt was built in the ledger. It gave the smaller answer, and the larger only to a key whose credentials show a later barrier that concerns its grant, as a device's do once it has seen its revocation lifted. This bug's test passes with that. In 1,500 random histories a device took itself for a member 197 times, and was then told otherwise in all but one. It was not kept, because that one is the older bug again, and a thief can bring it about at will: a device cannot show a lifting whose author's grant was made in an operation of over 256 KiB, and so never hears. That was run. By reading, it would also need leftovers to be offered where the first revocation is one, and would do nothing for a member who has lost one of several groups.

What is left is a message by which a device can believe its own revocation without that operation's past, and which a liar cannot use to stop an honest device. That was not built.

**Fix.** The three exceptions are gone, so a former member reads only to where it last ceased to be a member. No limit both hides the later rows and convinces every log. So a device that its log does not convince is told by the refusal: it raises the alert `disowned`, and warns of each write. A liar can cause the alert, and cannot stop a write.

**Test.** `TestAFormerMemberReadsOnlyToWhereItLastCeasedToBeOne` in internal/access/ended_test.go has the three stories, and `TestAFormerMemberReadsJustToItsLossOfMembership` has random ones.

**Cost.** None known.

**Attempts to break it.** None yet.

# reads-to-later-revocation: a former member can read up to a later revocation, if its first was undone by someone who had not seen that

**Status:** open.

**How it showed.** A lead revoked a coordinator, and a founder later repeated that. The first revocation was then withdrawn concurrently with the second, or fell with the lead's suspension, or became a leftover when the lead was revoked. In each case the coordinator could read up to the second, though it had never been a member again. The promise is that it reads nothing beyond its revocation.

**Cause.** These are the cases that [reads-to-repeated-revocation](reads-to-repeated-revocation.md) left, together with that of a key that thousands of barriers concern. A device learns of a revocation by reading its whole past. Here it may never be sent the first, or may have seen it undone, so it needs the second.

**Fix.** The smaller answer was tried, by taking the three exceptions out of `endedThroughout`. This bug's test then passes, but `TestWhatAFormerMemberMayReadTellsItSoWhateverElseItHolds` fails with "seed 11: a device that has read up to 8 takes itself for a member". Such a device takes writes that are cancelled everywhere else, which is [old-lifting-unheard](old-lifting-unheard.md) again, so that was not kept. No limit on reading will do for both: a device that has got the lifting elsewhere needs the second revocation, and can take that only with its past. The cure is a message by which a device can believe its own revocation without that operation's past, and which a liar cannot use to stop an honest device. That was not built.

**Test.** `TestBugAFormerMemberReadsNothingBeyondItsFirstRevocation` in internal/core/ledger/bug_reads_to_later_revocation_test.go is expected to fail.

**Cost.** None known.

**Attempts to break it.** None yet.

# ack-wider-scope: an acknowledgement was ignored if only its scope had grown

**Status:** fixed.

**How it showed.** A peer began to follow a further group and saved all of it. The writes there stayed unacknowledged until some other operation came.

**Cause.** The book of acknowledgements ignored a mark that was no further on than the peer's last.

**Fix.** It does so only if the scope is the same too.

**Test.** `TestAnAcknowledgementCountsWhenOnlyItsScopeHasGrown` in groups_rights_test.go, which is the first reproduction. It fails without the fix with "it did not come
about within 15s that every write is acknowledged".

**Cost.** None known.

**Attempts to break it.** An independent check restarted a peer that had followed all with only the north, and then with only the south, with a write in each. The south's was not acknowledged until the peer followed it, and then it was. The north's stayed acknowledged. Nothing broke.

# given-address-abandoned: an address that was given was never dialled again

**Status:** fixed.

**How it showed.** An address that had once led to the replica itself was given up. And a key that had answered there once, and then called in from elsewhere, stood for that address for as long as it stayed. The hub that was really there was never dialled.

**Cause.** `keepLinked` took one answer at an address as the truth for good.

**Fix.** Only the link that was made to that very address, or one to the key that the address names, stands for it. Otherwise the address is dialled again after a wait that doubles from 2 seconds to a minute, whether the last to answer was the replica itself, a stranger or a member. An added address is also tied to a key only once a member has answered, so that a stranger's answer does not keep it from being saved.

**Test.** The two tests in internal/transport/dial_test.go are the first reproduction, with a case for a member, and now pass. They fail without the fix with "the hub has been at the given address for 20 s, and is not dialled".

**Cost.** One handshake a minute for each address without a key that is the replica's own, or whose peer made the link.

**Attempts to break it.** An independent check ran the first reproduction again and read the fix, and found no hole. No new attack was run.

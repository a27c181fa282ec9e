# given-up-peer-vouches: a peer that has given up on its own peers ends the wait of a copy

**Status:** open.

**How it showed.** A phone and its only peer came back from old disks while the hub was away. The phone knew that it was a copy, and the relay did not. Once the relay had given
up on the hub, the phone said `synced` and took writes, without its own acknowledged one.

**Cause.** A replica that has given up vouches for what it has. Its disk and its messages are just those of a device that was switched off when the backup was made.

**Fix.** In part: see [late-fetcher-vouches](late-fetcher-vouches.md) and [outsider-ends-copys-wait](outsider-ends-copys-wait.md). The obvious cure was worked through and not
built: if such a peer never vouched, then after a hub had once started alone, no device could be the first to be synced, and a copy would wait for ever beside a hub that has
everything. A copy cannot know who holds its later writes, so any rule but waiting for every member leaves such a case. For the same reason one member who lies can vouch
while the others are out of reach. A line of more than eight replicas that are all catching up also finishes before its far end does.

**Test.** `TestBugAPeerThatHasGivenUpVouchesForACopy` in bug_given_up_peer_vouches_test.go is expected to fail, with "the copy takes writes without its own acknowledged one".

**Cost.** None known.

**Attempts to break it.** None yet.

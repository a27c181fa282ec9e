# given-up-peer-vouches: a peer that had given up on its own peers ended the wait of a copy

**Status:** fixed.

**How it showed.** A phone and its only peer came back from old disks while the hub was away. The phone knew that it was a copy, and the relay did not. Once the relay had given
up on the hub, the phone said `synced` and took writes, without its own acknowledged one.

**Cause.** One number said both that a replica had stopped waiting and that it could vouch. It could not stay above zero after giving up, or no device would be the first to be synced beside a hub that had started alone. And a copy took the word of any one member, though it remembered who else had been its peers.

**Fix.** A replica now states its *doubt* apart from its rounds (internal/node/doubt.go). It is in doubt from its start until it has caught up with the peers of its last run and they with theirs, or with a member who is sure, or is synced with two members, or has been with one for ten minutes. Only a copy heeds that: it answers once it is sure itself, for which it must also have caught up with every peer that it remembers. So one member who lies cannot vouch while another that it knows is away. Ten seconds with two members who are sure take the place of an absent peer, so that one which has gone for good does not hold it for ever. The refusal says who is missing. Only peers that had acknowledged something count, on both sides. At first every member did that had linked, and the outside check then failed: its liars come once, and a restored replica waited for them. It failed again while an absent peer was waited for ten minutes, since its replicas take new keys and leave the old ones behind.

No replica can know of a peer that it first met after its copy was made, or tell a peer that is away from one that has gone for good. So a later write that only an absent peer has is still missed if that peer is new to the copy, if two other members vouch, or if the copy's one peer has been synced without it, with two members or for ten minutes. A replica that does not know itself to be a copy waits as before.

**Since then** one [roll call](../../roll-call.md) has replaced the doubt and the rounds.

**Test.** `TestAPeerThatHasGivenUpDoesNotVouchForACopy` in catchup_test.go is the first reproduction, with the hub coming back at the end. It and `TestACopyWaitsForEveryPeerThatItRemembers` fail without the fix with "the copy takes writes without its own acknowledged one". The rules are tested alone in internal/node/rollcall_test.go.

**Cost.** Protocol: a field in `Standing`. Availability: a copy waits while a peer that it remembers is away, or one that a restarted peer remembers, for ten seconds or, with fewer than two other members, until its owner gives `--accept-old-disk`. It takes no `stale` write before it is sure.

**Attempts to break it.** An independent check ran a hub that was restored while its peers started again and one stayed away. It would have waited for ever: [restored-hub-waits-for-ever](restored-hub-waits-for-ever.md). What the fix leaves, a write that only an absent peer has, breaks a promise, and is now an open bug with a test: [absent-peer-outweighed](absent-peer-outweighed.md). By reading, a member who can grant a role can be both of the two who vouch.

# synced-too-soon: a replica says `synced` for a few seconds after a member has told it of a backlog

**Status:** open.

**How it shows.** A member lists operations that the replica lacks. They count as being on their way for two seconds, and for up to five if the link has just paid an earlier debt. Meanwhile `synced` is true, and a crash forgets them.
They are known by short names, so a fork's other branch can pass for one, only a member's last 64 are kept, and a newcomer hears only of those that were overdue at its hub while it was being filled. [What a list owes](../what-a-list-owes.md) has the reasons, and three stories of 400 that were not traced.

**Why it is open.** In a busy network some operation is always on its way, so a flag with no such allowance would never be true. Shortening the allowance only for a long backlog needs a threshold, and full ids would cost 32 bytes for each head. A client that must see a certain write gives `after` or its session's token.

**Test.** `TestBugAReplicaIsNotSyncedOnceAMemberHasToldOfABacklog` in internal/node.

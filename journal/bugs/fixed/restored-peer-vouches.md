# restored-peer-vouches: a peer that was still catching up counted as level

**Status:** fixed.

**How it showed.** A phone and its only peer both came back from old disks. The phone at once said `synced` without its own acknowledged write, and its next write forked
its key. A restored inviter in the same place let a ticket for one device work twice.

**Cause.** `Level` counted the same whether or not the sender had caught up, and so did the reader's own tips in `Start`.

**Fix.** A sender states in `Standing` whether it has caught up, after the entries for all that it had by then. Only a member that has makes a replica synced, ends a
repair, or confirms its own chain. A starting replica waits for the others to finish, for a bounded time. Replicas that start together count rounds down, as in Szymanski,
Shy and Prywes's detection of termination, so they neither wait for ever nor finish while one of them is fetching.

**Test.** `TestAPeerThatIsCatchingUpVouchesForNothing` and `TestATicketWorksOnceThoughTheInvitersPeerIsRestoredToo` in catchup_test.go. They fail without the fix with one
task too few, and with "a second device: <nil>". `TestReplicasThatStartTogetherFinishTogether` and `TestAPeerThatNeverFinishesIsGivenUpOn` in internal/node/waits_test.go
hold the bounds. Both first reproductions now pass.

**Cost.** A new message. Replicas that all start at once take eight more exchanges to answer. One whose only peers are catching up waits up to 15 s in place of 5. The
count is misled by a line of more than eight replicas that are all catching up, and a peer that has given up on its own peers vouches as any offline device does.

**Attempts to break it.** An independent check let the relay give up on its hub first. It then vouched, also while it fetched that hub's backlog:
see [late-fetcher-vouches](late-fetcher-vouches.md), and [given-up-peer-vouches](given-up-peer-vouches.md), which are fixed. With the test of `Rounds` undone, the first test fails.

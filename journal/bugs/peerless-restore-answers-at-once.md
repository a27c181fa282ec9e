# peerless-restore-answers-at-once: a folder that is restored from an export, and is given no peer, answers at once without its own later writes

**Status:** open.

**Found by.** The outside check, which saw that the known issues left it out. It is what remains of [peerless-copy-answers-at-once](peerless-copy-answers-at-once.md).

**How it showed.** A device made an export, and then a write that its peer acknowledged. The export was imported into a folder with only its key, which was started with no peer.
It answered at once without that write, which breaks P16. A write that it makes then forks its key.

**Cause.** An export names no peers, so the folder remembers none. A replica that knows of no peer counts as alone, and waits for nobody.

**What was tried.** One fix was built and landed: a restored folder on the network was not alone if its log showed another member, as is still so for a copied folder.
Many stories of the outside check then failed. They import an export into a fresh folder, start it with no peer, and rely on it to answer. So 4eef18a0 took that back.
Nothing in the folder tells that use from a restore whose owner forgot `--peer`. To refuse both until `--accept-old-disk` is given would need those stories replaced, which was not done.

**Test.** `TestBugARestoredFolderThatIsGivenNoPeerAnswersAtOnce` in bug_peerless_restore_test.go is expected to fail, with "it answers with".

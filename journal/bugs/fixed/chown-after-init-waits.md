# chown-after-init-waits: a folder that is given to a service right after `init` is taken for a restored one

**Status:** fixed.

**Found by.** The test for [roots-files-lock-out-service](roots-files-lock-out-service.md), and then on the real program.

**How it showed.** After `init` and `chown -R`, every command answered `catching_up`. So it did after `encrypt` and `chmod -R`.

**Cause.** Only closing a replica left the mark that tells a change of modes from a restore.

**Fix.** `init` and `encrypt` leave it too.

**Cost.** None.

**Test.** `TestAFolderMayGetNewModesRightAfterInitOrEncrypt` in internal/cli.

**An independent try at breaking it.** A chown after init, join, import and id, and a restore in place of a copy that was made right after init; each was judged rightly.

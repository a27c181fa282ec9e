# cosign-cannot-use-encrypted-replica: `cosign --replica` cannot open an encrypted folder

**Status:** fixed.

**Found by.** An independent check of the operator's tools.

**How it showed.** It failed in spite of the passphrase, and advised `--force` (P221).

**Cause.** Only `--dir` was unlocked.

**Fix.** The other folder is unlocked too, by the same file or at the terminal.

**Cost.** None.

**Test.** cli/testdata/cosign_encrypted.txtar.

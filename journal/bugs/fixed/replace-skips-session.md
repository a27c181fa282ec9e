# replace-skips-session: `replace` and `invite` ignored `--session` while `serve` ran

**Status:** fixed.

**Found by.** An independent try at breaking the command line's token.

**How it showed.** A revocation by `replace` did not enter the token, so its loss with the disk was never told.

**Cause.** Those commands reach `serve` by a way of their own, which did not open the session's file.

**Fix.** Both ways end in one function, which opens the file and passes on the owner's words.

**Test.** The script `session` in internal/cli.

**Cost.** None.

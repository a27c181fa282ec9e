# sync-ignores-value-flags: while `serve` ran, `sync` took the flags for values and ignored them

**Status:** fixed.

**Found by** an independent check of values.

**How it showed.** After `sync --erase-after 1000h`, a photo was erased at the old time.

**Cause.** The options are used only if the command opens the folder itself.

**Fix.** The command refuses them, and says to restart `serve`.

**Test.** internal/cli/testdata/value_settings.txtar.

**Cost.** None.

**An independent try at breaking it.** A flag was refused beside serve, and remembered without it.

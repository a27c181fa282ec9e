# commands-without-serve-do-not-wait: with no serve running, `call`, `appoint` and `--to NAME` failed at once

**Status:** fixed.

**Found by.** Following the guides, command by command. No release had these commands or that flag.

**How it showed.** `call` and `appoint` failed with `catching_up`, unless all the device's peers answered within milliseconds. So did `wipe`, `drop` and `value release` with a name after `--to`. Nothing was saved or deleted.

**Cause.** Such a command opens the folder itself and dials the peers, so the replica is catching up for its first seconds. `--wait` was given only to the client of a running `serve`.
The tests ran these commands beside a `serve`, or on a device that knew no peer.

**Fix.** A command that dials the peers waits for as long as `--wait`, whoever has opened the folder. `wipe` and `value release` dial their `--peer` before they look a name up.

**Test.** `without_serve.txtar` in internal/cli, which fails without the fix.

**Cost.** Such a command takes up to five seconds if a peer that the device remembers is away.

# init-then-full-disk-fails: `serve` did not start if the disk had filled straight after `init`

**Status:** fixed.

**Found by.** An independent check of the operator's tools, on real processes.

**How it showed.** `serve` ended with "saving the API's token: no space left on device".

**Cause.** [The earlier fix](first-serve-on-full-disk-fails.md) wrote the token when a command opened the folder, which `init` does in another way.

**Fix.** `init` writes it too.

**Test.** output.txtar, in internal/cli, sees that the files are there. The independent check's script, which needs root, fills a real disk.

**Cost.** None known.

**Attempts to break it.** An independent check filled the disk straight after `init`, `join` and `import`. Each folder served, and did again after a kill. The two that held grants took a write once there was room.

# Phones that are short of time

The tail of the main job was made by the phones of the fullest machines, and it fed itself. Three changes stop that.

- **A longer timer slack** on a crowded machine (`node/tuning/slack.go`), since Go's monitor thread polls while the process waits for a core.
- **A fresh figure for the machine's load** (`node/tuning/machine.go`), which a small phone used to learn ten seconds late.
- **A phone keeps its pusher** while it lags behind all its hubs alike (`sync/fetch/pusher.go`).

The first two act only under `serve` on Linux, and the first only without cgo. They help crowded Linux machines, and no handset. The third helps any slow phone.

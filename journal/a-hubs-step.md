# A hub's step

## The problem

In a tenth of the network at 9e6cac11, each of 7 hubs had 2,400 links, and took 22 steps a second, of 33 ms each. A write waited about 100 ms at each hub on its way.

## The changes

1. **Short turns** (`engine/news.go`). A follower with nothing due but its list's news skips the rest of a turn.
2. **No step waits for the followers' frames** (`node/outlet.go`), and the frames for other hubs go first.
3. **A hub's steps stay 20 ms apart** until they take 60% of the time (`node/pace`).
4. **A hub takes every core sooner** (`tuning/threads.go`).

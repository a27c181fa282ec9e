# One rule of pacing

## The problem

A replica paused 20 to 120 ms before each step, however idle it was, and its steps never grew past 30 ms, however starved it was.
`field --nodes 10 --rate 200 --link none` had a median of 114 ms: stamps showed 25 ms until a peer's step found a write, and 103 ms more until that peer's next save.

## The rule

A replica waits in proportion to how scarce its processor time is. [The package's comment](../internal/node/pace/pace.go) states the rule. That run's median is then 7 ms, and its p99 13.

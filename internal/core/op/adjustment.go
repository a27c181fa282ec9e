package op

// AdjustmentTime is the time of an operation whose changes no person has asked for. Each such change gets its place
// in the order of writes from its anchors alone. docs/protocol/writers.md says when a writer makes any.
const AdjustmentTime = 0

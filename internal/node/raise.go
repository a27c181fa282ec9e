package node

import "time"

// raiseRules saves the standard raise at once, if the database is under earlier rules than this build's. A start and an import end
// with this, and go on if it fails, as on a full disk: the failure is reported like that of any save, and each write tries again first.
//
// The save that brings an old genesis from a peer does not raise. The peer sends the raise in its turn, and the old operations
// that come before it are then judged by the quick path, which needs an operation to have seen every version of the schema.
func raiseRules(n *Node) error {
	isDue, err := locked(n, func() (bool, error) { return n.replica.Ledger.Desk().IsRaiseDue(), nil })
	if !isDue {
		return err
	}
	return n.save(func(time.Time) error { return nil })
}

package node

import (
	"sync"

	"tidewatch.example/tidewatch/internal/node/save"
)

// locks are a node's two locks, as handed to a part that takes them.
type locks struct {
	save save.Mutex  // the saver's, which comes first
	step *sync.Mutex // Node.mu
}

// betweenSaves runs f under both locks, when nothing is staged.
func betweenSaves[T any](l locks, f func() (T, error)) (T, error) {
	l.save.Lock()
	defer l.save.Unlock()
	l.step.Lock()
	defer l.step.Unlock()
	return f()
}

// onceShown is betweenSaves for an f that needs the tables to show the whole log.
func onceShown[T any](l locks, p *save.Projector, f func() (T, error)) (out T, err error) {
	l.save.Lock()
	defer l.save.Unlock()
	if err := p.Settle(); err != nil {
		return out, err
	}
	l.step.Lock()
	defer l.step.Unlock()
	return f()
}

// locked is betweenSaves with a node's locks.
func locked[T any](n *Node, f func() (T, error)) (T, error) { return betweenSaves(n.locks, f) }

// settled is onceShown with a node's locks.
func settled[T any](n *Node, f func() (T, error)) (T, error) {
	return onceShown(n.locks, n.projector, f)
}

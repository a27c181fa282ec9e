package lthash

import (
	"sync"

	"tidewatch.example/tidewatch/internal/core/turn"
)

// A Tally sums changes to a set. If there are very many, other cores do most of the work
// while the caller goes on. The zero Tally is that of no changes.
type Tally struct {
	total   Sum
	started []func() *Sum // each waits for the sum of one block, the oldest first
	block   []change
}

type change struct {
	element Element
	added   bool
}

const (
	blockChanges = 2048 / turn.Slowness // about two milliseconds' work
	blocksAtOnce = 4
)

// Put adds an element to the set, or removes it.
func (t *Tally) Put(e Element, added bool) {
	t.block = append(t.block, change{e, added})
	if len(t.block) < blockChanges {
		return
	}
	if len(t.started) == blocksAtOnce {
		t.total.Add(t.started[0]())
		t.started = t.started[1:]
	}
	full := t.block
	sum := sync.OnceValue(func() *Sum { return sumOf(full) })
	go sum()
	t.started, t.block = append(t.started, sum), make([]change, 0, blockChanges)
}

// Sum is what the changes so far add to the set's hash.
func (t *Tally) Sum() *Sum {
	t.total.Add(sumOf(t.block))
	for _, sum := range t.started {
		t.total.Add(sum())
	}
	t.started, t.block = nil, nil
	return new(t.total)
}

func sumOf(changes []change) *Sum {
	var a Accumulator
	for _, c := range changes {
		if c.added {
			a.Add(c.element)
		} else {
			a.Remove(c.element)
		}
	}
	return &a.Sum
}

package engine

import (
	"bytes"
	"errors"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// The grants for hundreds of groups may all rest on one large operation, which every Credentials would repeat. So
// both ends number the first large operations that are shown, and later messages have only the numbers.

// A numbering decides which of the operations that one end shows get numbers. Both ends must decide alike.
type numbering struct{ ops, bytes int }

// takes reports whether an operation that is shown in its full form gets the next number.
func (n *numbering) takes(fullForm []byte) bool {
	hasRoom := n.ops < wire.MaxCredentials && n.bytes+len(fullForm) <= wire.MostRecalledBytes
	if len(fullForm) < wire.LeastRecalledBytes || !hasRoom {
		return false
	}
	n.ops++
	n.bytes += len(fullForm)
	return true
}

// recalling has the operations that have numbers on one link.
type recalling struct {
	ours, theirs numbering
	sent         [][]byte
	received     []op.Verified
}

// abridge gives the operations of a Credentials that is about to be sent, with numbers for those that have one.
func (l *link) abridge(fullForms [][]byte) [][]byte {
	r, abridged := &l.recalling, slices.Clone(fullForms)
	for i, fullForm := range fullForms {
		if number := slices.IndexFunc(r.sent, func(sent []byte) bool { return bytes.Equal(sent, fullForm) }); number >= 0 {
			abridged[i] = []byte{byte(number)}
		} else if r.ours.takes(fullForm) {
			r.sent = append(r.sent, fullForm)
		}
	}
	return abridged
}

// numberCredentials must be given every Credentials that comes, even one that is turned away.
func (l *link) numberCredentials(m *wire.Credentials) error {
	r := &l.recalling
	for _, shown := range m.Ops {
		if !r.theirs.takes(shown) {
			continue
		}
		verified, err := l.engine.verifyCredentials([][]byte{shown})
		if err != nil {
			return err
		}
		r.received = append(r.received, verified...)
	}
	return nil
}

// readCredentials verifies the operations of a Credentials, and recalls those that it has by number.
func (l *link) readCredentials(m *wire.Credentials) ([]op.Verified, error) {
	isNumber := func(shown []byte) bool { return len(shown) == 1 }
	verified, err := l.engine.verifyCredentials(slices.DeleteFunc(slices.Clone(m.Ops), isNumber))
	if err != nil {
		return nil, err
	}
	for i, shown := range m.Ops {
		if !isNumber(shown) {
			continue
		}
		if int(shown[0]) >= len(l.recalling.received) {
			return nil, errors.New("a credential has a number that no operation has")
		}
		recalled := l.recalling.received[shown[0]]
		l.source.Waste += recalled.Op().Size() / wire.LeastRecalledBytes // The peer has not paid for its weighing in bytes.
		verified = slices.Insert(verified, i, recalled)
	}
	return verified, nil
}

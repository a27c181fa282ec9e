package ledger

import (
	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// With each operation the ledger saves an oplog.Mark, which is in the log's index, and a
// note, which is in its record. Both are in local numbers. They are part of the log's
// format, and of nothing that is sent to a peer.
//
// The mark has the operation's cost; for an operation in a group, the greatest depth of a
// root operation in its past; and these flags.
type flags uint32

const (
	// flagCites: the note lists the grants that it uses. Otherwise it uses just the grant
	// that the first operation of its chain to arrive here used first.
	flagCites flags = 1 << iota
	// flagGapped: the number above the flags is that of a set in schemas.gapped. Otherwise
	// the versions among the operation and its past are the first so many.
	flagGapped
	// flagSpells: that set is new, and the note spells it.
	flagSpells
	// flagLocal: it was written or submitted in this log, and not received. Its author's key does
	// not tell, as a restored device receives its own old operations.
	flagLocal
	// flagRecalled: it was on the device's own branch in an earlier log. See recall.go.
	flagRecalled
	// flagPresumed: it came first in a file that may be the device's backup. See recall.go.
	flagPresumed

	flagBits = iota
)

// flagMembership: its cost is charged to the membership counter. This flag is above the number.
const flagMembership flags = 1 << 31

func (f flags) number() int { return int(f &^ flagMembership >> flagBits) }

func (f flags) counter() authority.Counter {
	if f&flagMembership != 0 {
		return authority.Membership
	}
	return authority.Ordinary
}

// A note has, in this order:
//
//	with flagSpells    the set of versions, as a bitmap
//	with flagCites     the grants used
//	                   how far back each of covered is
//	for an act         its cost, which may not fit the mark, and what its body mentions
//	for row changes    the memo
type note struct {
	spelt versionSet
	uses  []authority.GrantID
	// covered is the parents whose first child in the log it is. See history.go.
	covered []Pos
	tail    []byte // what follows covered
}

func (n *note) appendTo(b []byte, p Pos, f flags) []byte {
	if f&flagSpells != 0 {
		b = codec.AppendBytes(b, n.spelt.bits(0))
	}
	if f&flagCites != 0 {
		b = appendList(b, n.uses)
	}
	b = codec.AppendInt(b, len(n.covered))
	for _, parent := range n.covered {
		b = codec.AppendInt(b, p-parent)
	}
	return append(b, n.tail...)
}

func readNote(p Pos, record *oplog.Record) (n note, err error) {
	f, r := flags(record.Mark.Flags), codec.NewReader(record.Note)
	if f&flagSpells != 0 {
		n.spelt = versionsFromBits(r.Bytes(r.Len(), "the length of a set"))
	}
	if f&flagCites != 0 {
		n.uses = readList(&r, authority.GrantAt(p, 0))
	}
	n.covered = readList(&r, p)
	for i, distance := range n.covered {
		n.covered[i] = p - distance
	}
	n.tail = r.Take(r.Len())
	return n, r.Err()
}

func appendList[T ~uint64](b []byte, list []T) []byte {
	b = codec.AppendInt(b, len(list))
	for _, item := range list {
		b = codec.AppendInt(b, item)
	}
	return b
}

// readList is the inverse of appendList, for numbers that are below end.
func readList[T ~uint64](r *codec.Reader, end T) []T {
	list := make([]T, r.Count(r.Len(), 1, "the length of a list"))
	for i := range list {
		list[i] = T(r.AtMost(uint64(end)-1, "a number in a list"))
	}
	return list
}

// appendAct appends the tail of an act's note. It says in local numbers what the body says
// by places among the parents, whose ids would be dear to fetch and sort at each start.
func appendAct(b []byte, a *act) []byte {
	b = codec.AppendInt(b, a.cost)
	switch a.Kind {
	case op.KindGrants:
		if bases := basesOf(a.Makes); bases != nil {
			b = appendList(b, bases)
		}
	case op.KindRevocation:
		b = codec.AppendInt(b, len(a.Revokes))
		for _, target := range a.Revokes {
			b = append(b, target.Key[:]...)
			b = appendList(appendList(b, target.Grants), target.Cut)
		}
	case op.KindWithdrawal:
		b = codec.AppendInt(b, a.Withdraws)
	case op.KindProof:
		b = append(codec.AppendInt(b, a.Suspends), a.forker[:]...)
		if a.Unhashed {
			b = append(b, 1)
		} else {
			b = append(b, 0)
		}
	}
	return b
}

// readAct is the inverse of appendAct, for an act whose Pos, Kind and Makes are set.
func readAct(tail []byte, a *act) error {
	r, firstLater := codec.NewReader(tail), authority.GrantAt(a.Pos, 0)
	a.cost = r.Uvarint()
	switch a.Kind {
	case op.KindGrants:
		if r.Len() > 0 {
			bases := readList(&r, firstLater)
			for i := range min(len(bases), len(a.Makes)) {
				a.Makes[i].Base = bases[i]
			}
		}
	case op.KindRevocation:
		a.Revokes = make([]authority.Target, r.Count(limit.Grants, len(op.Key{}), "the number of keys revoked"))
		for i := range a.Revokes {
			target := &a.Revokes[i]
			r.Fill(target.Key[:])
			target.Grants = readList(&r, firstLater)
			target.Cut = readList(&r, a.Pos)
		}
	case op.KindWithdrawal:
		a.Withdraws = Pos(r.AtMost(uint64(a.Pos)-1, "a position"))
	case op.KindProof:
		a.Suspends = authority.GrantID(r.AtMost(uint64(firstLater)-1, "a grant"))
		r.Fill(a.forker[:])
		a.Unhashed = r.AtMost(1, "a flag") == 1
	}
	return r.Finish()
}

// Package message encodes what peers say to each other. docs/protocol.md is
// the specification, and package gossip gives the messages their meaning.
//
// A frame is one or more messages, back to back. Each link carries two
// independent conversations: in each, one side is the reader and the other
// feeds it. Entries of a feed are numbered from 0 for the life of the link.
package message

import (
	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/sketch"
)

// A Message is a pointer to one of this package's message types.
type Message interface {
	tag() byte
	appendTo(b []byte) []byte
	read(r *codec.Reader)
}

// From the reader.
type (
	// Sync asks for a feed of what the reader lacks, given a sketch of its tips.
	Sync struct {
		Salt   sketch.Salt
		Sketch sketch.Sketch
	}
	// Tips is Sync with the tips listed in full, in one or more parts.
	Tips struct {
		Salt        sketch.Salt
		First, Last bool
		Items       []sketch.Item
	}
	// Locate is Sync from a reader that can reconcile a cut instead, with
	// landmarks from all over its log.
	Locate struct {
		Sync
		Marks []Landmark
	}
	// SyncBelow is Sync for only the operations no deeper than Depth. Beyond
	// are a few deeper ones that the reader also has.
	SyncBelow struct {
		Sync
		Depth  uint32
		Beyond []sketch.Item
	}
	// Had says that the reader had already saved some entries, given in
	// ascending order. Sum adds up their ids' salted hashes.
	Had struct {
		Entries []uint64
		Sum     uint64
	}
	// Credentials are the grant operations that make the reader a member.
	Credentials struct{ Ops [][]byte }
	// Credit says that entries below Head are done with, and allows the feed
	// to announce those below Limit.
	Credit struct{ Head, Limit uint64 }
	// Pull asks for announced operations.
	Pull struct {
		Full   bool
		Ranges []Range
	}
	// Subscribe turns on or off the unasked sending of authors' operations.
	Subscribe struct{ Changes []Subscription }
	// Vouch says that an entry has no standing at the reader, and asks the
	// feeder to cover it with an operation of its own.
	Vouch struct{ Entry uint64 }
	// WantAncestors asks for operations and up to Most of their ancestors.
	WantAncestors struct {
		Most int
		IDs  []op.ID
	}
)

// From the feeder.
type (
	// Retry answers a Sync that did not decode. Symbols 0 asks for Tips.
	Retry struct{ Symbols int }
	// Landmarks answers a Locate that did not decode, with landmarks from
	// where the two logs seem to part.
	Landmarks struct{ Marks []Landmark }
	// Refuse answers a reader who may not read.
	Refuse struct{ Reason string }
	// Start answers a Sync or Tips by starting the feed anew. A Notice says
	// why it will stop short.
	Start struct {
		Backlog uint64
		Notice  string
	}
	// Again asks the reader for a new Sync.
	Again struct{}
	// Have announces saved operations, parents before children. Sum adds up
	// their ids' salted hashes.
	Have struct {
		Entries []Entry
		Sum     uint64
	}
	// Level says that the backlog has all been announced.
	Level struct{}
	// Compact is an announced operation with its parents named in short.
	Compact struct {
		Entry   uint64
		Near    []uint32 // distances back from Entry, ascending
		Far     []Name
		Exact   []op.ID
		Depth   uint32
		Catalog [32]byte // zero stands for the catalog that has only the genesis
		Rest    []byte
	}
	// Full is an announced operation in its full form.
	Full struct {
		Entry uint64
		Op    []byte
	}
	// Routes says how many hops away authors' own devices are.
	Routes struct{ Routes []Route }
	// Ancestors answers WantAncestors, children before parents.
	Ancestors struct{ Ops [][]byte }
)

// From either.
type (
	// Offer is an operation outside the feed's order.
	Offer struct{ Op []byte }
	// ForkProof is operations by one key that show it to have forked.
	ForkProof struct{ Ops [][]byte }
)

// An Author is a number that the feeder gives a key on first mentioning it,
// counting from 1. That first mention has Number 0 and spells out the key.
type Author struct {
	Number uint32
	Key    *op.Key
}

// A Name is an operation's place in its author's chain. It is ambiguous if
// the author has forked.
type Name struct {
	Author Author
	Seq    uint32
}

// An Entry announces one operation. Seq 0 means one more than in the author's
// last entry. ID is given for authors known to have forked.
type Entry struct {
	Name
	ID *op.ID
}

// A Landmark is an operation in the sender's log, and how many places on from
// it the next landmark is.
type Landmark struct {
	sketch.Item
	Gap uint32
}

// A Range is Count entries, starting at From.
type Range struct{ From, Count uint64 }

// A Subscription names an author by the feeder's number for it.
type Subscription struct {
	Author uint32
	On     bool
}

// A Route is an author's distance from the feeder.
type Route struct {
	Author Author
	Hops   uint8
}

const (
	tagSync = iota + 1
	tagTips
	tagRetry
	tagStart
	tagCredentials
	tagCredit
	tagPull
	tagSubscribe
	tagVouch
	tagWantAncestors
	tagRefuse
	tagAgain
	tagHave
	tagLevel
	tagCompact
	tagFull
	tagRoutes
	tagAncestors
	tagOffer
	tagForkProof
	tagLocate
	tagLandmarks
	tagSyncBelow
	tagHad
)

var blank = [...]func() Message{
	tagSync:          func() Message { return new(Sync) },
	tagTips:          func() Message { return new(Tips) },
	tagRetry:         func() Message { return new(Retry) },
	tagStart:         func() Message { return new(Start) },
	tagCredentials:   func() Message { return new(Credentials) },
	tagCredit:        func() Message { return new(Credit) },
	tagPull:          func() Message { return new(Pull) },
	tagSubscribe:     func() Message { return new(Subscribe) },
	tagVouch:         func() Message { return new(Vouch) },
	tagWantAncestors: func() Message { return new(WantAncestors) },
	tagRefuse:        func() Message { return new(Refuse) },
	tagAgain:         func() Message { return new(Again) },
	tagHave:          func() Message { return new(Have) },
	tagLevel:         func() Message { return new(Level) },
	tagCompact:       func() Message { return new(Compact) },
	tagFull:          func() Message { return new(Full) },
	tagRoutes:        func() Message { return new(Routes) },
	tagAncestors:     func() Message { return new(Ancestors) },
	tagOffer:         func() Message { return new(Offer) },
	tagForkProof:     func() Message { return new(ForkProof) },
	tagLocate:        func() Message { return new(Locate) },
	tagLandmarks:     func() Message { return new(Landmarks) },
	tagSyncBelow:     func() Message { return new(SyncBelow) },
	tagHad:           func() Message { return new(Had) },
}

func (*Sync) tag() byte          { return tagSync }
func (*Tips) tag() byte          { return tagTips }
func (*Retry) tag() byte         { return tagRetry }
func (*Start) tag() byte         { return tagStart }
func (*Credentials) tag() byte   { return tagCredentials }
func (*Credit) tag() byte        { return tagCredit }
func (*Pull) tag() byte          { return tagPull }
func (*Subscribe) tag() byte     { return tagSubscribe }
func (*Vouch) tag() byte         { return tagVouch }
func (*WantAncestors) tag() byte { return tagWantAncestors }
func (*Refuse) tag() byte        { return tagRefuse }
func (*Again) tag() byte         { return tagAgain }
func (*Have) tag() byte          { return tagHave }
func (*Level) tag() byte         { return tagLevel }
func (*Compact) tag() byte       { return tagCompact }
func (*Full) tag() byte          { return tagFull }
func (*Routes) tag() byte        { return tagRoutes }
func (*Ancestors) tag() byte     { return tagAncestors }
func (*Offer) tag() byte         { return tagOffer }
func (*ForkProof) tag() byte     { return tagForkProof }
func (*Locate) tag() byte        { return tagLocate }
func (*Landmarks) tag() byte     { return tagLandmarks }
func (*SyncBelow) tag() byte     { return tagSyncBelow }
func (*Had) tag() byte           { return tagHad }

// Append adds m to a frame.
func Append(frame []byte, m Message) []byte { return m.appendTo(append(frame, m.tag())) }

// Next splits the first message off a frame. The message aliases the frame.
func Next(frame []byte) (m Message, rest []byte, err error) {
	return new(Decoder).Next(frame)
}

// A Decoder reads the two commonest messages into memory of its own.
type Decoder struct {
	reader  codec.Reader
	have    Have
	compact Compact
}

// Next is the function Next, but a Have or a Compact is good only until the next call.
func (d *Decoder) Next(frame []byte) (m Message, rest []byte, err error) {
	d.reader = codec.NewReader(frame)
	r := &d.reader
	tag := r.Byte()
	if int(tag) >= len(blank) || blank[tag] == nil {
		r.Failf("unknown message %d", tag)
		return nil, nil, r.Err()
	}
	switch tag {
	case tagHave:
		m = &d.have
	case tagCompact:
		m = &d.compact
	default:
		m = blank[tag]()
	}
	if m.read(r); r.Err() != nil {
		return nil, nil, r.Err()
	}
	return m, r.Take(r.Len()), nil
}

// OpensFeed reports whether a frame begins with a step in starting a feed.
func OpensFeed(frame []byte) bool {
	return len(frame) > 0 && (frame[0] <= tagStart || tagLocate <= frame[0] && frame[0] <= tagSyncBelow)
}

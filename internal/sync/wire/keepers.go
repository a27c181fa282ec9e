package wire

import (
	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/coverage"
)

// A KeeperList is a device's signed word of the members to which it has been linked.
type KeeperList struct {
	Keys []op.Key
	Sig  op.Signature
}

// AppendKeys appends what is signed.
func (l KeeperList) AppendKeys(b []byte) []byte {
	b = codec.AppendInt(b, len(l.Keys))
	for i := range l.Keys {
		b = append(b, l.Keys[i][:]...)
	}
	return b
}

// Append appends the encoding that ReadKeeperList reads.
func (l KeeperList) Append(b []byte) []byte { return append(l.AppendKeys(b), l.Sig[:]...) }

// ReadKeeperList does not check the signature.
func ReadKeeperList(r *codec.Reader) (l KeeperList) {
	l.Keys = make([]op.Key, r.Count(coverage.MaxListed, len(op.Key{}), "the number of keepers"))
	for i := range l.Keys {
		r.Fill(l.Keys[i][:])
	}
	r.Fill(l.Sig[:])
	return l
}

// Keepers leaves the sender's list with the peer, or hands the peer's own latest back.
type Keepers struct {
	IsYours bool
	List    KeeperList
}

func (m *Keepers) Append(b []byte) []byte {
	return m.List.Append(appendFlag(append(b, tagKeepers), m.IsYours))
}

func (m *Keepers) read(r *codec.Reader) {
	m.IsYours = r.AtMost(1, "the mark of a list that is handed back") == 1
	m.List = ReadKeeperList(r)
}

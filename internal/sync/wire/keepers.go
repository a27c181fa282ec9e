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

// Extension is the message as it is sent.
func (m Keepers) Extension() *Extension {
	return &Extension{keepersExtension, m.List.Append(appendFlag(nil, m.IsYours))}
}

// Keepers reports whether the extension is such a message.
func (m *Extension) Keepers() (Keepers, bool) {
	if m.Number != keepersExtension {
		return Keepers{}, false
	}
	r := codec.NewReader(m.Fields)
	read := Keepers{IsYours: r.AtMost(1, "the mark of a list that is handed back") == 1}
	read.List = ReadKeeperList(&r)
	return read, r.Err() == nil
}

package wire

import (
	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// This file has the messages that carry word of a group's revocations to other groups.

// Heard asks for the notices that the reader lacks, and for all that come later.
type Heard struct{ Chains []ChainSum }

// A ChainSum stands for the notices that the reader has by one author in one group.
type ChainSum struct {
	Tag uint64
	Sum uint64 // zero if it has no room for more
}

func (m *Heard) Append(b []byte) []byte {
	b = codec.AppendInt(append(b, tagHeard), len(m.Chains))
	for _, chain := range m.Chains {
		b = littleEndian.AppendUint64(littleEndian.AppendUint64(b, chain.Tag), chain.Sum)
	}
	return b
}

func (m *Heard) read(r *codec.Reader) {
	m.Chains = make([]ChainSum, r.Count(limit.Notices, 16, "the number of chains"))
	for i := range m.Chains {
		m.Chains[i] = ChainSum{r.Uint64(), r.Uint64()}
	}
}

// Notice has the full forms of the operations in a group that made a revoker's grants, and then of its revocation there.
type Notice struct{ Ops [][]byte }

func (m *Notice) Append(b []byte) []byte { return appendOps(append(b, tagNotice), m.Ops) }

func (m *Notice) read(r *codec.Reader) {
	m.Ops = readOps(r, limit.NoticeOps)
	atLeastOne(r, len(m.Ops))
}

// Void says that some revocations are cancelled, in groups that the sender follows.
type Void struct{ IDs []op.ID }

func (m *Void) Append(b []byte) []byte { return appendIDs(append(b, tagVoid), m.IDs) }
func (m *Void) read(r *codec.Reader)   { m.IDs = readIDs(r, MaxWanted) }

package wire

import (
	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// This file has the messages that carry word of a group's revocations to other groups.

// Heard asks for the notices that the reader lacks, and for all that come later.
type Heard struct{ Chains []ChainSum }

// A ChainSum stands for the notices that the reader has by one issuer in one group.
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
	m.Chains = make([]ChainSum, r.Count(limit.HeardChains, 16, "the number of chains"))
	for i := range m.Chains {
		m.Chains[i] = ChainSum{r.Uint64(), r.Uint64()}
	}
}

// Notice carries one entry of the revocation list.
type Notice struct{ op.Notice }

func (m *Notice) Append(b []byte) []byte { return m.Notice.Append(append(b, tagNotice)) }
func (m *Notice) read(r *codec.Reader)   { m.Notice = op.ReadNotice(r) }

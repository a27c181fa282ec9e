package op

import (
	"bytes"
	"crypto/sha256"
	"math"
	"slices"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
)

// An Alias stands for a grant or a revocation in a group, or for a notice. Only someone who already has its id can recognise it.
type Alias [16]byte

// AliasOf is the alias of an operation's id, a grant's or a notice's.
func AliasOf(id ID) Alias {
	sum := sha256.Sum256(slices.Concat([]byte("tidewatch alias\x00"), id[:]))
	return Alias(sum[:len(Alias{})])
}

// Compare orders aliases as byte strings.
func (a Alias) Compare(other Alias) int { return bytes.Compare(a[:], other[:]) }

// A Notice tells devices outside a group whether a revocation there stands. It is no operation,
// and has nothing of one but aliases.
type Notice struct {
	Issuer     Key
	Uses       GrantRef // the issuer's grant in the root
	Group      string
	Revocation Alias
	Round      uint32 // A notice overrides those of earlier rounds about the same revocation and grant.
	Stands     bool
	Grants     []Alias // those of the revoked grants that it speaks of, ascending
	Kept       []Alias // the operations that the revocation lists as kept, or the first limit.Grants of them, ascending
	Sig        Signature
}

// ID is what the issuer signs. No operation has it for an id, since its hash begins otherwise.
func (n *Notice) ID(db ID) ID {
	return sha256.Sum256(n.appendSigned(slices.Concat([]byte("tidewatch notice\x00"), db[:])))
}

// Statement stands for what a notice says, whoever says it. It is the alias of the id that it would have with no issuer.
func (n *Notice) Statement(db ID) Alias {
	anonymous := *n
	anonymous.Issuer, anonymous.Uses = Key{}, GrantRef{}
	return AliasOf(anonymous.ID(db))
}

// SignNotice makes s the issuer of n, and sorts its grants.
func (s *Signer) SignNotice(db ID, n *Notice) {
	n.Issuer = s.key
	slices.SortFunc(n.Grants, Alias.Compare)
	n.Sig = s.sign(n.ID(db))
}

// IsSigned reports whether the signature verifies, for that database.
func (n *Notice) IsSigned(db ID) bool { return Signing{&n.Issuer, new(n.ID(db)), &n.Sig}.IsGood() }

// Append appends the encoding that ReadNotice reads.
func (n *Notice) Append(b []byte) []byte { return append(n.appendSigned(b), n.Sig[:]...) }

func (n *Notice) appendSigned(b []byte) []byte {
	b = append(b, n.Issuer[:]...)
	b = codec.AppendInt(append(b, n.Uses.Op[:]...), n.Uses.Index)
	b = codec.AppendBytes(b, n.Group)
	b = codec.AppendInt(append(b, n.Revocation[:]...), n.Round)
	stands := byte(0)
	if n.Stands {
		stands = 1
	}
	b = appendAliases(append(b, stands), n.Grants)
	return appendAliases(b, n.Kept)
}

func appendAliases(b []byte, aliases []Alias) []byte {
	b = codec.AppendInt(b, len(aliases))
	for _, alias := range aliases {
		b = append(b, alias[:]...)
	}
	return b
}

// readAliases reads an ascending list. What describes its count.
func readAliases(r *codec.Reader, most int, what string) (aliases []Alias) {
	for i := range r.Count(most, len(Alias{}), what) {
		var alias Alias
		r.Fill(alias[:])
		if i > 0 && aliases[i-1].Compare(alias) >= 0 {
			r.Failf("aliases out of order")
		}
		aliases = append(aliases, alias)
	}
	return aliases
}

// ReadNotice fails r unless a well-formed one is next. It does not check the signature.
func ReadNotice(r *codec.Reader) (n Notice) {
	r.Fill(n.Issuer[:])
	r.Fill(n.Uses.Op[:])
	n.Uses.Index = uint32(r.AtMost(math.MaxUint32, "a grant's place"))
	n.Group = string(r.Bytes(limit.NameBytes, "a group's name"))
	r.Fill(n.Revocation[:])
	n.Round = uint32(r.AtMost(math.MaxUint32, "a notice's round"))
	n.Stands = r.AtMost(1, "whether a revocation stands") == 1
	n.Grants = readAliases(r, limit.Grants, "the number of grants")
	n.Kept = readAliases(r, limit.Grants, "the number of kept operations")
	r.Fill(n.Sig[:])
	return n
}

// Package receipt has a client's session token: its memory of what replicas have saved for it and shown it.
//
// A disk that has gone back to a snapshot has the bytes of an ordinary restart, so only something outside the disk can tell.
// A [Token] is a few [Receipt]s, each made by one replica's [Issuer]. A receipt is of a client's last write in one partition,
// or of the length of the log at its last call. The issuer takes its own receipts for proof, and seals them so that nobody
// can make one up. Another replica cannot check the seal, so there a receipt only makes its own client wait.
//
// The package reads no clock and does no I/O. journal/the-session-token.md says why it is so.
package receipt

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"strconv"
	"strings"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// ErrInvalid is the error of a token that is damaged, forged, or of another database.
var ErrInvalid = errors.New("the session token is not valid")

// A Claim is what a receipt says of its issuer's log.
type Claim struct {
	// Generation is the folder's, as in coverage.Progress. Within a generation, the log only grows.
	// Position is zero for a write that is not on the issuer's own chain, such as a proposal. That write need not descend from the issuer's earlier ones.
	Generation, Position uint64
	// IsWrite says that ID is the operation at Position, and was written for the client in Partition.
	// Otherwise ID begins with the digest of the log up to Position.
	IsWrite   bool
	ID        op.ID
	Partition string
}

// A Receipt is a claim with its issuer's seal.
type Receipt struct {
	Claim
	// These are the first bytes of the issuer's key, and of its database's id.
	issuer, db [8]byte
	seal       [16]byte
}

var textEncoding = base64.RawURLEncoding.Strict()

// appendSealed appends all that the seal covers.
func (r *Receipt) appendSealed(b []byte) []byte {
	b = append(append(b, r.issuer[:]...), r.db[:]...)
	b = append(codec.AppendInt(codec.AppendInt(b, r.Generation), r.Position), r.ID[:]...)
	if !r.IsWrite {
		return append(b, 0)
	}
	return codec.AppendBytes(append(b, 1), r.Partition)
}

// appendText appends the slot, the generation, the position and the whole receipt with a checksum, joined by dots.
// The first three are only for a client that merges the tokens of concurrent calls.
func (r *Receipt) appendText(text []byte) []byte {
	slot := sha256.Sum256(fmt.Appendf(nil, "%s%t%s", r.issuer[:], r.IsWrite, r.Partition))
	text = append(textEncoding.AppendEncode(text, slot[:6]), '.')
	text = append(strconv.AppendUint(text, r.Generation, 10), '.')
	text = append(strconv.AppendUint(text, r.Position, 10), '.')
	whole := append(r.appendSealed(make([]byte, 0, 128)), r.seal[:]...)
	return textEncoding.AppendEncode(text, binary.LittleEndian.AppendUint32(whole, crc32.ChecksumIEEE(whole)))
}

// parseReceipt takes only what appendText gives, which checks the checksum and the first three fields too.
func parseReceipt(text string) (r Receipt, isSound bool) {
	whole, err := textEncoding.DecodeString(text[strings.LastIndexByte(text, '.')+1:])
	from := codec.NewReader(whole)
	from.Fill(r.issuer[:])
	from.Fill(r.db[:])
	r.Generation, r.Position = from.Uvarint(), from.AtMost(1<<32-1, "a position")
	from.Fill(r.ID[:])
	if r.IsWrite = from.Byte() == 1; r.IsWrite {
		r.Partition = string(from.Bytes(limit.NameBytes, "a partition's name"))
	}
	from.Fill(r.seal[:])
	return r, err == nil && from.Err() == nil && string(r.appendText(nil)) == text
}

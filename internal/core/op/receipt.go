package op

import (
	"crypto/hmac"
	"crypto/sha256"
	"math"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
)

// A RequestTag stands for a client's request id. It is keyed, so it tells a reader nothing of that id.
type RequestTag [8]byte

// A Receipt says which request an operation completed. It lets a device that has been restored
// recognise a retry, and bears on no verdict. The zero value means none.
type Receipt struct {
	Request RequestTag
	Outcome uint32 // Only the author's device gives this a meaning.
}

// TagOf is the tag that this key gives a request id.
func (s *Signer) TagOf(requestID string) RequestTag {
	seed := s.Seed()
	mac := hmac.New(sha256.New, seed[:])
	mac.Write([]byte("tidewatch request\x00" + requestID))
	return RequestTag(mac.Sum(nil))
}

func (r Receipt) appendTo(b []byte) []byte {
	return codec.AppendInt(append(b, r.Request[:]...), r.Outcome)
}

func (d *decoder) receipt(kind Kind) (r Receipt) {
	d.Fill(r.Request[:])
	r.Outcome = uint32(d.AtMost(math.MaxUint32, "a receipt's outcome"))
	if r == (Receipt{}) || kind == KindGenesis || kind == KindProof {
		d.Failf("a receipt is not zero, and neither the genesis nor a proof has one")
	}
	return r
}

// ReadReceipt is the Receipt in the Rest of an operation that is known to be well formed.
func ReadReceipt(seq uint32, rest []byte) (Receipt, error) {
	d := decoder{Reader: codec.NewReader(rest), parents: limit.Parents}
	_, _, e := d.opening(seq)
	return e.receipt, d.Err()
}

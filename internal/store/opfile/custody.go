package opfile

import (
	"encoding/binary"
	"fmt"
	"hash"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
)

const (
	custodyPrefix = "custody "
	custodyLine   = custodyPrefix + "%d %d %x\n"
)

// Custody has the settings under which a backup's writer keeps values. The writer signs them together with
// the handles that the file has listed as Erased so far, so that the same device can believe both after a restore.
type Custody struct {
	EraseAfter time.Duration
	QuotaBytes int64
}

// attestation takes a hash of the short forms of the erased handles.
func (c Custody) attestation(db op.ID, erased hash.Hash) op.Attestation {
	content := binary.BigEndian.AppendUint64(erased.Sum(nil), uint64(c.EraseAfter))
	return op.Attestation{Purpose: "custody", DB: db, Content: binary.BigEndian.AppendUint64(content, uint64(c.QuotaBytes))}
}

// A Seal signs for the writer of a backup of a database.
type Seal struct {
	DB     op.ID
	Signer *op.Signer
}

// WriteCustody must follow every entry that is Erased.
func (w ValueWriter) WriteCustody(c Custody, seal Seal) error {
	sig := seal.Signer.Attest(c.attestation(seal.DB, w.erased))
	_, err := fmt.Fprintf(w.w, custodyLine, int64(c.EraseAfter), c.QuotaBytes, sig[:])
	return err
}

func (r *Reader) custody(line string, erased hash.Hash) (*Custody, error) {
	var c Custody
	var sig []byte
	_, err := fmt.Sscanf(line, custodyLine, &c.EraseAfter, &c.QuotaBytes, &sig)
	isWellFormed := err == nil && len(sig) == len(op.Signature{}) && r.head != nil
	if !isWellFormed || !c.attestation(r.db, erased).IsSignedBy(r.head.Writer, op.Signature(sig)) {
		return nil, fmt.Errorf("%w: its settings for values, or its list of erased values, are damaged; give --erase-after again", ErrMalformed)
	}
	return &c, nil
}

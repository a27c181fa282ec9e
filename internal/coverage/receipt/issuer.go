package receipt

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
)

// An Issuer makes and checks the receipts of one device, for as long as its log stays open. It is safe on any goroutine.
type Issuer struct {
	name [8]byte
	// secret follows from the device's key alone, so a folder that has kept nothing else still knows its receipts.
	secret [sha256.Size]byte
}

// NewIssuer returns a device's issuer.
func NewIssuer(s *op.Signer) *Issuer {
	key, seed := s.Key(), s.Seed()
	return &Issuer{[8]byte(key[:]), mac(seed[:], []byte("tidewatch receipts"))}
}

func mac(key, message []byte) [sha256.Size]byte {
	h := hmac.New(sha256.New, key)
	h.Write(message)
	return [sha256.Size]byte(h.Sum(nil))
}

func (i *Issuer) sealOf(r *Receipt) [16]byte {
	sum := mac(i.secret[:], r.appendSealed(make([]byte, 0, 128)))
	return [16]byte(sum[:])
}

// Seal makes a receipt of something that is true of the issuer's log, in a database.
func (i *Issuer) Seal(db op.ID, c Claim) Receipt {
	r := Receipt{Claim: c, issuer: i.name, db: [8]byte(db[:])}
	r.seal = i.sealOf(&r)
	return r
}

// IsOwn reports whether the issuer's device has made a receipt that Unchecked has returned.
func (i *Issuer) IsOwn(r Receipt) bool { return r.issuer == i.name }

// Unchecked lists the receipts of a token that the issuer has yet to find true. If any is forged or of another
// database, it takes those out of the token and fails, so that the client's next call goes through.
func (i *Issuer) Unchecked(t *Token, db op.ID) (unchecked []Receipt, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.entries = slices.DeleteFunc(t.entries, func(e entry) bool {
		switch {
		case e.heldBy == i:
			return false
		case e.db != [8]byte(db[:]):
			err = fmt.Errorf("%w: it is of another database", ErrInvalid)
			return true
		case i.IsOwn(e.Receipt) && !i.hasSealed(&e.Receipt):
			err = fmt.Errorf("%w: it names this device, which has not made it", ErrInvalid)
			return true
		}
		unchecked = append(unchecked, e.Receipt)
		return false
	})
	return unchecked, err
}

func (i *Issuer) hasSealed(r *Receipt) bool {
	want := i.sealOf(r)
	return hmac.Equal(want[:], r.seal[:])
}

// NoteHeld takes in that a receipt asks nothing more of the issuer's log, so that a later receipt may replace it.
func (i *Issuer) NoteHeld(t *Token, r Receipt) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if at := slices.IndexFunc(t.entries, func(e entry) bool { return e.Receipt == r }); at >= 0 {
		t.entries[at].heldBy = i
	}
}

// Forget takes a receipt out of a token.
func (i *Issuer) Forget(t *Token, r Receipt) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.entries = slices.DeleteFunc(t.entries, func(e entry) bool { return e.Receipt == r })
}

// Give puts a receipt that Seal has made into a token. It leaves alone a later receipt of the same slot,
// and one that has not been checked, which may be the only evidence that the disk has gone back.
func (i *Issuer) Give(t *Token, r Receipt) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if at := slices.IndexFunc(t.entries, func(e entry) bool { return r.replaces(&e.Receipt) }); at >= 0 {
		was := &t.entries[at]
		if was.heldBy != i || was.Generation == r.Generation && was.Position > r.Position {
			return
		}
		t.entries = slices.Delete(t.entries, at, at+1)
	}
	t.entries = append(t.entries, entry{r, i})
	t.entries = slices.Delete(t.entries, 0, max(len(t.entries)-MostReceipts, 0))
}

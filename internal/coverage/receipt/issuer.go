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

// Unchecked lists the receipts of a token that the issuer has yet to find true. If any is forged or of another database, it fails as Refuse does.
func (i *Issuer) Unchecked(t *Token, db op.ID) (unchecked []Receipt, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	var invalid []Receipt
	for _, e := range t.entries {
		switch {
		case e.heldBy == i:
		case e.db != [8]byte(db[:]):
			invalid, err = append(invalid, e.Receipt), fmt.Errorf("%w: it is of another database", ErrInvalid)
		case i.IsOwn(e.Receipt) && !i.hasSealed(&e.Receipt):
			invalid, err = append(invalid, e.Receipt), fmt.Errorf("%w: it names this device, which has not made it", ErrInvalid)
		default:
			unchecked = append(unchecked, e.Receipt)
		}
	}
	if err != nil {
		return nil, Refuse(err, invalid)
	}
	return unchecked, nil
}

func (i *Issuer) hasSealed(r *Receipt) bool {
	want := i.sealOf(r)
	return hmac.Equal(want[:], r.seal[:])
}

// NoteHeld takes in that a receipt asks nothing more of the issuer's log, so that Unchecked passes over it.
func (i *Issuer) NoteHeld(t *Token, r Receipt) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if at := slices.IndexFunc(t.entries, func(e entry) bool { return e.Receipt == r }); at >= 0 {
		t.entries[at].heldBy = i
	}
}

// GiveWrite puts into a token a receipt of a write that Seal has made. Covers reports whether a replica that has one write needs no receipt of
// another, since the first descends from it. Nothing else makes a write's receipt needless, so it returns false if one had to give way for want of room.
func (i *Issuer) GiveWrite(t *Token, r Receipt, covers func(later, earlier Receipt) bool) (hasAll bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	isRival := func(e entry) bool { return e.IsWrite && e.Partition == r.Partition && e.db == r.db }
	if slices.ContainsFunc(t.entries, func(e entry) bool { return isRival(e) && e.ID != r.ID && covers(e.Receipt, r) }) {
		return true
	}
	t.entries = slices.DeleteFunc(t.entries, func(e entry) bool { return isRival(e) && (e.ID == r.ID || covers(r, e.Receipt)) })
	t.entries = append(t.entries, entry{r, string(r.appendText(nil)), i})
	hasAll = true
	for t.bytes(isWrite) > MostBytes-logBytes && t.dropOldest(isWrite) {
		hasAll = false
	}
	i.dropLogs(t)
	return hasAll
}

// GiveLog puts into a token a receipt of the log that Seal has made, in place of the issuer's earlier ones. It changes nothing if the token has
// a later one, or one of the same generation that the log does not bear out: that may be the only evidence that the disk has gone back.
func (i *Issuer) GiveLog(t *Token, r Receipt, isBorneOut func(Receipt) bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	isRival := func(e entry) bool { return !e.IsWrite && i.IsOwn(e.Receipt) && e.db == r.db }
	stays := func(e entry) bool {
		if e.Generation != r.Generation {
			return e.Generation > r.Generation
		}
		return e.Position >= r.Position || e.heldBy != i && !isBorneOut(e.Receipt)
	}
	if slices.ContainsFunc(t.entries, func(e entry) bool { return isRival(e) && stays(e) }) {
		return
	}
	t.entries = append(slices.DeleteFunc(t.entries, isRival), entry{r, string(r.appendText(nil)), i})
	i.dropLogs(t)
}

// dropLogs keeps a token within its bound, at the cost of other replicas' logs first. A token from a client may be so full of writes that even the issuer's own log has no room.
func (i *Issuer) dropLogs(t *Token) {
	for _, givesWay := range []func(entry) bool{
		func(e entry) bool { return !e.IsWrite && !i.IsOwn(e.Receipt) },
		func(e entry) bool { return !e.IsWrite },
	} {
		for t.bytes(anyEntry) > MostBytes && t.dropOldest(givesWay) {
		}
	}
}

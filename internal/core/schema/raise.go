package schema

import (
	"crypto/sha256"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// The standard raise takes a database to a build's rules. The operation is a function of the database's id and the number, so every
// device makes the same one by itself, and nobody has to be trusted or waited for. It bars nothing, so a liar gains nothing by sending it.
// Its author's key is public, and has no right to sign anything else. See journal/standard-raise.md.

// firstStandardRaise is the first rules number that has a standard raise.
const firstStandardRaise = 4

// standardRaiseDepth is that of an operation whose only parent is the genesis.
const standardRaiseDepth = 2

// StandardRaise signs a database's standard raise to a rules number.
func StandardRaise(db op.ID, rules uint32) (op.Verified, error) {
	signer := op.NewSigner(sha256.Sum256(append([]byte("tidewatch raise\x00"), db[:]...)))
	return signer.Sign(op.Draft{
		DB: db, Seq: 1, Depth: standardRaiseDepth, Catalog: HashOfVersions(db), Uses: []op.GrantRef{{Op: db}},
		Body: op.Schema{Text: RaiseText(rules)},
	})
}

// IsStandardRaise reports whether an operation is the standard raise to a number that this build has.
func IsStandardRaise(o *op.Op) bool {
	change, isSchema := o.Body.(op.Schema)
	if !isSchema || o.Depth != standardRaiseDepth {
		return false
	}
	rules, _ := ParseRaise(change.Text)
	if rules < firstStandardRaise || rules > limit.Rules {
		return false
	}
	raise, err := StandardRaise(o.DB, rules)
	return err == nil && raise.Op().ID == o.ID
}

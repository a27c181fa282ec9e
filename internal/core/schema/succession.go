package schema

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// SuccessionRules is the first rules number under which the founders can change.
const SuccessionRules = 2

// A Succession is a schema change that retires some founders, and adds at least as many.
// It changes nothing else, and cancels nothing.
type Succession struct {
	Retire []op.Key `json:"retire"`
	Add    []op.Key `json:"add"`
}

// Text is the whole text of the schema change. A succession has only this spelling, so that
// a founder who has no replica can tell one by its words.
func (s Succession) Text() string {
	text := "FOUNDERS"
	for _, k := range sortedKeys(s.Retire) {
		text += "\nRETIRE " + k.String()
	}
	for _, k := range sortedKeys(s.Add) {
		text += "\nADD " + k.String()
	}
	return text
}

// ParseSuccession reports whether a schema change's text is a succession, and returns that.
func ParseSuccession(text string) (s Succession, ok bool) {
	lines, found := strings.CutPrefix(text, "FOUNDERS\n")
	if !found {
		return s, false
	}
	for line := range strings.SplitSeq(lines, "\n") {
		verb, digits, _ := strings.Cut(line, " ")
		key, err := hex.DecodeString(digits)
		if err != nil || len(key) != len(op.Key{}) {
			return s, false
		}
		if verb == "RETIRE" {
			s.Retire = append(s.Retire, op.Key(key))
		} else {
			s.Add = append(s.Add, op.Key(key))
		}
	}
	return s, text == s.Text()
}

// sortedKeys returns a new slice that has each key once.
func sortedKeys(keys []op.Key) []op.Key {
	return slices.Compact(slices.SortedFunc(slices.Values(keys), op.Key.Compare))
}

// Founders says who may sign with the founders' grant. The slices are ascending, and never modified.
type Founders struct {
	// Keys has the genesis's founders and those that successions have added, less Retired.
	Keys []op.Key `json:"keys"`
	// Retired has the keys that a succession has retired. None can be a founder again.
	Retired []op.Key `json:"retired"`
	// Threshold is how many of Keys must sign. The genesis fixes it.
	Threshold int `json:"threshold"`
}

// Founders is the founders of an operation that has this catalog.
func (c *Catalog) Founders() Founders { return c.founders }

// Has reports whether a key is one of the founders.
func (f Founders) Has(k op.Key) bool { return slices.Contains(f.Keys, k) }

// Ever counts the retired keys as founders again.
func (f Founders) Ever() Founders {
	return Founders{Keys: sortedKeys(slices.Concat(f.Keys, f.Retired)), Threshold: f.Threshold}
}

// Approvals is how many of the founders have signed an operation, as its author or as co-signers.
func (f Founders) Approvals(o *op.Op) (n int) {
	for _, k := range f.Keys {
		if k == o.Author || slices.ContainsFunc(o.Cosigs, func(c op.Cosignature) bool { return c.Key == k }) {
			n++
		}
	}
	return n
}

// CheckSeal checks that an operation is signed by enough founders if it uses their grant and is no standard raise, and has
// no co-signer that it should not have. Anyone can add or strip co-signatures, so the error wraps
// op.ErrSignature: it condemns this copy, and not the id.
func (f Founders) CheckSeal(o *op.Op) error {
	asFounder := slices.Contains(o.Uses, op.GrantRef{Op: o.DB})
	for _, c := range o.Cosigs {
		if !asFounder {
			return fmt.Errorf("%w: only an operation that uses the founders' grant is co-signed", op.ErrSignature)
		}
		if !f.Has(c.Key) {
			return fmt.Errorf("%w: co-signer %s is not a founder", op.ErrSignature, c.Key.Short())
		}
	}
	if !asFounder || IsStandardRaise(o) {
		return nil
	}
	if have := f.Approvals(o); have < f.Threshold {
		return fmt.Errorf("%w: acting as founder takes %d of the founders' signatures, and this has %d", op.ErrSignature, f.Threshold, have)
	}
	return nil
}

// after applies a succession. Successions commute, since retiring wins over adding.
func (f Founders) after(s Succession) Founders {
	f.Retired = sortedKeys(slices.Concat(f.Retired, s.Retire))
	isRetired := func(k op.Key) bool { return slices.Contains(f.Retired, k) }
	f.Keys = slices.DeleteFunc(sortedKeys(slices.Concat(f.Keys, s.Add)), isRetired)
	return f
}

// CheckSuccession says whether a succession is valid in an operation that has this catalog.
func (c *Catalog) CheckSuccession(s Succession) error {
	f := c.founders
	refuse := func(format string, args ...any) error {
		return fmt.Errorf("%w: %s", ErrConstraint, fmt.Sprintf(format, args...))
	}
	if c.rules < SuccessionRules {
		return refuse("the founders are fixed under rules %d", c.rules)
	}
	for _, k := range s.Retire {
		if !f.Has(k) {
			return refuse("key %s cannot be retired, since it is not a founder", k.Short())
		}
	}
	for _, k := range s.Add {
		switch {
		case !k.Usable():
			return refuse("%s is not an Ed25519 key that only its owner can sign for", k)
		case f.Has(k):
			return refuse("key %s is a founder already", k.Short())
		case slices.Contains(f.Retired, k):
			return refuse("key %s has been retired, and cannot be a founder again", k.Short())
		}
	}
	added, retired := len(sortedKeys(s.Add)), len(sortedKeys(s.Retire))
	switch {
	case added == 0 || added < retired:
		return refuse("a succession must add a founder, and at least as many as it retires")
	case added > retired && len(f.Keys)+added-retired > limit.Founders:
		return refuse("there may be %d founders, and no more", limit.Founders)
	}
	return nil
}

// compileSuccession makes the version of a succession.
func compileSuccession(past *Catalog, id op.ID, depth uint32, s Succession) (*Version, error) {
	if err := past.CheckSuccession(s); err != nil {
		return nil, err
	}
	c := newCompiler(past, id, depth)
	c.version.Succession = &s
	c.edit(func(c *Catalog) { c.founders = c.founders.after(s) })
	return c.version, nil
}

func (c *compiler) stateFounders(g op.Genesis) {
	c.edit(func(c *Catalog) { c.founders = Founders{Keys: sortedKeys(g.Founders), Threshold: g.Threshold} })
}

// CatalogHash is the Hash of the catalog that has the version and its past.
func (v *Version) CatalogHash() [32]byte {
	var ids []op.ID
	for _, ancestor := range v.past {
		ids = append(ids, ancestor.Op)
	}
	return HashOfVersions(append(ids, v.Op)...)
}

package ledger

import (
	"slices"
	"sync"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A schemaOp is the genesis or a schema change.
type schemaOp struct {
	number  int // in order of arrival; the genesis is 0
	act     *authority.Act
	version *schema.Version
	past    authority.Barriers
	rival   bool // it is a policy change, and so is one that came earlier and is not in its past

	// Of a policy change: the earliest operation in the log that is not in its past,
	// or zero, and a cache of all such. Only the ledger's goroutine may touch the cache.
	firstMissed Pos
	missed      bitmap.Set

	// The operations that its policies cancel. That is for ever, since a schema
	// change is always live. Only the ledger's goroutine may touch these.
	barred bitmap.Set
	staged []Pos // ascending
}

// in reports whether s is in a past with those barriers.
func (s *schemaOp) in(b authority.Barriers) bool { return s.number == 0 || b.Has(s.act) }

// includes reports whether other is s, or in its past.
func (s *schemaOp) includes(other *schemaOp) bool { return other == s || other.in(s.past) }

// schemas is every schema in a log. A View keeps a copy of it.
type schemas struct {
	all    []*schemaOp
	latest *schema.Catalog // of all of them
	cache  *catalogs
}

// catalogs caches the catalogs of other sets of schemas, by their numbers.
type catalogs struct {
	mu     sync.Mutex
	bySet  map[string]*schema.Catalog
	oldest []string
}

func (s *schemas) add(a *authority.Act, v *schema.Version, past authority.Barriers) {
	rival := v.IsBarrier() && slices.ContainsFunc(s.all, func(so *schemaOp) bool { return so.version.IsBarrier() && !so.in(past) })
	s.all = append(s.all, &schemaOp{number: len(s.all), act: a, version: v, past: past, rival: rival})
	versions := make([]*schema.Version, len(s.all))
	for i, so := range s.all {
		versions[i] = so.version
	}
	s.latest = schema.Merge(versions)
}

func (s *schemas) last() *schemaOp { return s.all[len(s.all)-1] }

func (s *schemas) numbered(n uint64) (*schemaOp, bool) {
	if n >= uint64(len(s.all)) {
		return nil, false
	}
	return s.all[n], true
}

// surelyIn is a quick test that a past has every schema. It may miss.
func (s *schemas) surelyIn(b authority.Barriers) bool {
	return len(s.all) <= 1 || b.HasThrough(s.last().act)
}

// under is the catalog of a past with those barriers.
func (s *schemas) under(b authority.Barriers) *schema.Catalog {
	if s.surelyIn(b) {
		return s.latest
	}
	key, versions := make([]byte, 0, 64), make([]*schema.Version, 0, 16)
	for _, so := range s.all {
		if so.in(b) {
			key, versions = codec.AppendInt(key, so.number), append(versions, so.version)
		}
	}
	if len(versions) == len(s.all) {
		return s.latest
	}
	return s.cache.merge(key, versions)
}

func (c *catalogs) merge(key []byte, versions []*schema.Version) *schema.Catalog {
	c.mu.Lock()
	defer c.mu.Unlock()
	if catalog := c.bySet[string(key)]; catalog != nil {
		return catalog
	}
	if c.bySet == nil {
		c.bySet = map[string]*schema.Catalog{}
	}
	if len(c.oldest) == limit.CachedCatalogs {
		delete(c.bySet, c.oldest[0])
		c.oldest = c.oldest[1:]
	}
	catalog := schema.Merge(slices.Clone(versions))
	c.bySet[string(key)], c.oldest = catalog, append(c.oldest, string(key))
	return catalog
}

func (s *schemas) commit() {
	for _, so := range s.all {
		so.barred, so.staged = so.barred.With(so.staged, nil), nil
	}
}

func (s *schemas) rollback(saved schemas) {
	if len(s.all) > len(saved.all) {
		// The numbers will be reused, so the cache's keys would lie.
		*s = schemas{slices.Clip(saved.all), saved.latest, new(catalogs)}
	}
	for _, so := range s.all {
		so.staged = nil
	}
}

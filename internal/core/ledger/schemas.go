package ledger

import (
	"iter"
	"slices"
	"sync"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A schemaOp is the genesis or a schema change. It is immutable.
type schemaOp struct {
	number  int // in order of arrival; the genesis is 0
	pos     Pos
	version *schema.Version
	past    versionSet           // with itself
	marks   map[string][]op.Mark // by group
	spares  []op.ID              // ascending
	// catalogs has the hashes of the catalog of past, and of the latest catalog when the version arrived.
	catalogs [2][32]byte
	// canDisarm is set for a succession that retires a key, under disarmingRules or later ones.
	canDisarm bool
}

// schemas is every version of the schema in a log. A View keeps a copy of it.
type schemas struct {
	genesis op.Genesis
	all     []*schemaOp
	latest  *schema.Catalog // of all of them
	cache   *catalogs

	// gapped is the sets with gaps that operations have in their pasts, in order of arrival.
	// Only concurrent schema changes, which only founders make, give rise to any.
	gapped []versionSet

	// Two policy changes are concurrent with each other.
	concurrentPolicies bool
	// disarmed is the policy changes that bar nothing: see disarmed.go.
	disarmed versionSet
	// unknown is the raises to rules numbers that this build lacks.
	unknown []Pos
}

// add records a version, whose past is given without itself.
func (s *schemas) add(p Pos, v *schema.Version, past versionSet, marks []op.Mark, spares []op.ID) {
	added := &schemaOp{number: len(s.all), pos: p, version: v, marks: byGroup(marks), spares: spares}
	added.past = past.with(added.number)
	added.canDisarm = v.Succession != nil && len(v.Succession.Retire) > 0 && s.under(past).Rules() >= disarmingRules
	versions := []*schema.Version{v}
	for _, other := range s.all {
		versions = append(versions, other.version)
		if v.IsBarrier() && other.version.IsBarrier() && !past.has(other.number) {
			s.concurrentPolicies = true
		}
	}
	if v.Raise > limit.Rules {
		s.unknown = append(slices.Clip(s.unknown), p)
	}
	s.all = append(slices.Clip(s.all), added)
	s.latest = schema.Merge(versions)
	added.catalogs = [2][32]byte{v.CatalogHash(), s.latest.Hash()}
	s.disarmed = s.disarmedAmong(versionSet{first: len(s.all)})
}

// revises reports whether a version can change the verdicts on writes.
func revises(v *schema.Version) bool { return v.IsBarrier() || v.Succession != nil }

// isSpared reports whether a version in a set lists the operation at p as spared.
func (s *source) isSpared(p Pos, set versionSet) bool {
	return slices.ContainsFunc(s.schemas.all, func(change *schemaOp) bool {
		return len(change.spares) > 0 && set.has(change.number) && lists(change.spares, s.log.ID(p))
	})
}

func lists(ascending []op.ID, id op.ID) bool {
	_, found := slices.BinarySearchFunc(ascending, id, op.ID.Compare)
	return found
}

func (s *schemas) partitioned() bool { return s.latest != nil && s.latest.Partitioned() }

// hasAll reports whether a set has every version.
func (s *schemas) hasAll(set versionSet) bool { return set.first >= len(s.all) }

// under is the catalog of a set of versions.
func (s *schemas) under(set versionSet) *schema.Catalog {
	if s.hasAll(set) {
		return s.latest
	}
	return s.cache.merge(set, s.all)
}

// latestFirst yields the versions in a set, each before its ancestors.
func (s *schemas) latestFirst(set versionSet) iter.Seq[*schema.Version] {
	return func(yield func(*schema.Version) bool) {
		for _, so := range slices.Backward(s.all) {
			if set.has(so.number) && !yield(so.version) {
				return
			}
		}
	}
}

// catalogs caches the catalogs of other sets than the latest.
type catalogs struct {
	mu     sync.Mutex
	bySet  map[versionSet]*schema.Catalog
	oldest []versionSet
}

func (c *catalogs) merge(set versionSet, all []*schemaOp) *schema.Catalog {
	c.mu.Lock()
	defer c.mu.Unlock()
	if catalog := c.bySet[set]; catalog != nil {
		return catalog
	}
	if c.bySet == nil {
		c.bySet = map[versionSet]*schema.Catalog{}
	}
	if len(c.oldest) == limit.CachedCatalogs {
		delete(c.bySet, c.oldest[0])
		c.oldest = c.oldest[1:]
	}
	var versions []*schema.Version
	for _, so := range all {
		if set.has(so.number) {
			versions = append(versions, so.version)
		}
	}
	c.bySet[set] = schema.Merge(versions)
	c.oldest = append(c.oldest, set)
	return c.bySet[set]
}

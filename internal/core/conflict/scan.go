package conflict

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A Scan finds the conflicts of one row after another, and keeps what it has read. It is good until its source changes.
type Scan struct {
	// NoteSupport, unless it is nil, is told of each parent and each UNIQUE value by which a row is judged.
	NoteSupport func(row, support Support)

	source  Source
	catalog *schema.Catalog

	trails   map[trailName]*trail
	claims   map[string]*timeline // by the constraint's id and the value, in the order of claims
	removers map[bitmap.Pos]*remover
	// hindsights has the live past of each adjustment that has been asked about.
	hindsights map[bitmap.Pos]*view
	// lastRemover is the latest that was found to have removed a write. One cascade usually accounts for many in a row.
	lastRemover *remover
	// restored is the present, had every hidden conflict been applied. It is nil until it is needed.
	restored *view
	present  *view // nil until it is needed
	grounds  map[*schema.Catalog]map[op.Ground]bool
	// listed is the same, but leaves out the conflicts that have been settled.
	listed *view
	size   int

	// These are for sole.go.
	links    map[string]*parentLink
	linkName []byte
	alike    map[*schema.Table]bool
}

type trailName struct {
	table *schema.Table
	key   string
}

// NewScan returns one for a source whose present catalog is given.
func NewScan(source Source, catalog *schema.Catalog) *Scan {
	return &Scan{
		source: source, catalog: catalog, trails: map[trailName]*trail{}, claims: map[string]*timeline{},
		removers: map[bitmap.Pos]*remover{}, hindsights: map[bitmap.Pos]*view{},
		links: map[string]*parentLink{}, alike: map[*schema.Table]bool{},
	}
}

// Size is about how many writes and lives the scan keeps.
func (s *Scan) Size() int { return s.size }

func encode(key []op.Value) string {
	var encoded []byte
	for _, value := range key {
		encoded = op.AppendValue(encoded, value)
	}
	return string(encoded)
}

// trail is nil if the catalog lacks the table.
func (s *Scan) trail(catalog *schema.Catalog, table schema.TableID, key []op.Value) *trail {
	name := trailName{catalog.TableByID(table), encode(key)}
	if name.table != nil && s.trails[name] == nil {
		writes := s.source.Outline(name.table, key)
		s.trails[name] = newTrail(catalog, name.table, key, writes)
		s.size += 1 + len(writes)
	}
	return s.trails[name]
}

// wholeRow is for a trail of the present catalog.
func (s *Scan) wholeRow(t *trail) *Row {
	if t.whole == nil {
		t.whole = s.source.Row(t.table.ID, t.key)
		s.size += len(t.whole.Writes)
	}
	return t.whole
}

// claimsTo is nil if a row with those values has no value under the constraint.
func (s *Scan) claimsTo(u *schema.Unique, values []op.Value) *timeline {
	name, has := u.Value(slices.Clone(u.ID[:]), values)
	if !has {
		return nil
	}
	if s.claims[string(name)] == nil {
		claims := s.source.Claims(u, values)
		slices.SortFunc(claims, func(a, b *Write) int { return a.compareDepths(&b.Change) })
		s.claims[string(name)] = &timeline{writes: claims}
		s.size += 1 + len(claims)
	}
	return s.claims[string(name)]
}

package history

import (
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/lab/flood"
)

// A birth is what later changes say of the insert that made a row.
type birth struct {
	Life op.Life // An update of the row names this life.
	Dot  op.Dot  // A child of the row has this dot in its reference.
}

// Births has the rows that later writes may update or point at. The traffic never uses a key twice.
type Births map[flood.Row]birth

// Rows is the body that a replica signs for a write's SQL, if the replica's clock is not behind.
// The write's parent rows must be among the births. Several goroutines may call Rows at once.
func (b Births) Rows(write flood.Write) op.Rows { return b.rows(write, op.Dot{}) }

// rows is Rows for a write that may insert its own parents. The dot own stands for the write's operation.
func (b Births) rows(write flood.Write, own op.Dot) op.Rows {
	rows := Asked(write)
	for i, c := range write.Changes {
		parent, hasParent := c.Parent(write.Schema)
		switch {
		case c.Verb == flood.Update:
			rows[i].Lives = op.MakeLives(b[c.Row].Life)
		case hasParent:
			dot := own
			if born, isEarlier := b[parent]; isEarlier {
				dot = born.Dot
			}
			rows[i].References = []op.Seen{op.MakeSeen(dot)}
		}
	}
	return rows
}

// note adds the rows that a write has inserted as the operation id, and forgets the rows that the write has retired.
func (b Births) note(write flood.Write, id op.ID, own op.Dot) {
	for place, c := range write.Changes {
		if c.Verb == flood.Insert {
			b[c.Row] = birth{op.LifeOf(id, place), own}
		}
	}
	for _, row := range write.Retired {
		delete(b, row)
	}
}

func dotOf(author op.Key, depth uint32) op.Dot {
	return op.Dot{Tag: op.OriginOf(author, op.ID{}, depth).Author, Depth: depth}
}

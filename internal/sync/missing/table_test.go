package missing

import (
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

var name = wire.Name{Prefix: 1 << 60, Length: 3, Seq: 7}

func TestAnOpLastsWhileSomeLinkListsIt(t *testing.T) {
	table := NewTable()
	o := table.Add(name)
	o.Listed.Add(3)
	o.Listed.Add(MaxLinks - 1)
	table.Unlist(o, 3)
	if table.Find(name) != o || o.Listed.Len() != 1 {
		t.Fatal("it went with the first link")
	}
	o.Stage = Assembled
	table.Unlist(o, MaxLinks-1)
	if table.Find(name) != o {
		t.Fatal("it went while a copy was being checked")
	}
	table.Withdraw(o)
	if table.Len() != 0 {
		t.Error("it is still there")
	}
}

func TestOnlyAnOpThatIsAsideOrListedByIDIsFoundByID(t *testing.T) {
	table := NewTable()
	o := table.Add(name)
	o.Stage, o.ID = Assembled, op.ID{9}
	withID := name
	withID.ID = &o.ID
	if table.Find(withID) != nil {
		t.Fatal("an id that nobody has signed was believed")
	}
	table.SetAside(o)
	if table.Find(withID) != o || table.Find(name) != o {
		t.Fatal("it is not found while aside")
	}
	table.Hold(o, 5)
	if i, id := table.Held.Get(&name); table.Len() != 0 || i != 5 || *id != o.ID {
		t.Errorf("once held, the table has %d and its name means %d", table.Len(), i)
	}
}

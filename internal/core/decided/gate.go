package decided

import (
	"encoding/json"
	"fmt"
	"strings"

	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/core/value"
)

// A Permit lets the service that runs procedures write one group's rows. The zero Permit is everybody else's.
type Permit struct {
	Group string
}

// CheckEdits is the gate that every local write passes. It refuses each edit of a decided column or of OwnTables, unless the permit is for
// the row's group. Anyone may make a new call. The layout must be that of the catalog, and may be nil.
func (l *Layout) CheckEdits(c *schema.Catalog, edits []merge.Edit, permit Permit) error {
	if l == nil {
		return nil
	}
	for i := range edits {
		if t := c.TableByNumber(edits[i].Table); t != nil {
			if err := l.checkEdit(t, &edits[i], permit); err != nil {
				return err
			}
		}
	}
	return nil
}

func (l *Layout) checkEdit(t *schema.Table, e *merge.Edit, permit Permit) error {
	isPermitted := func(group string) bool { return permit.Group != "" && group == permit.Group }
	isNew := e.Verb == op.Insert && e.Prior == merge.Absent
	switch table := l.Table(t); {
	case table != nil && !table.IsOpen(t, &e.Change) && !isPermitted(table.GroupOf(e.Key)):
		return fmt.Errorf("%w: only a procedure that was called in the row's group may change %s", schema.ErrConstraint, t.Name)
	case !IsOwnTable(t.Name):
		return nil
	case t.Name == Calls && isNew:
		return refuseHandles(t, e)
	case t.Name == Calls:
		return fmt.Errorf("%w: a call cannot change, or be taken back", schema.ErrConstraint)
	case t.Name == Decisions && !isNew:
		return fmt.Errorf("%w: a decision cannot change, or be taken back", schema.ErrConstraint)
	case !isPermitted(e.Key[0].Text()):
		return fmt.Errorf("%w: the table %s is written only by the replica itself, when it decides, witnesses or appoints", schema.ErrForbidden, t.Name)
	}
	return nil
}

// refuseHandles refuses a call that has an erasable value for an argument. Only a whole cell names a value, so no peer would keep
// the value while the call waits, and the value would afterwards count as the decider's.
func refuseHandles(calls *schema.Table, e *merge.Edit) error {
	for _, set := range e.Sets {
		if calls.Columns[set.Column].Name == "args" && hasHandle(set.Value.Text()) {
			return fmt.Errorf("%w: an erasable value cannot be the argument of a call; write its handle to an ordinary row, and pass that row's key", schema.ErrConstraint)
		}
	}
	return nil
}

func hasHandle(args string) bool {
	decoder := json.NewDecoder(strings.NewReader(args))
	decoder.UseNumber()
	for {
		token, err := decoder.Token()
		if err != nil {
			return false
		}
		if text, isText := token.(string); isText {
			if _, isHandle := value.Parse(text); isHandle {
				return true
			}
		}
	}
}

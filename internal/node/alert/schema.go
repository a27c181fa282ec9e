package alert

import (
	"fmt"
	"strings"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// A SchemaWatch remembers the alerts about the last schema that it has looked at. Its zero value is ready.
type SchemaWatch struct {
	catalog [32]byte
	alerts  []apitype.Alert
}

// Look says what concurrent changes have broken in a schema, which may be nil. The first look at a schema can be slow.
func (w *SchemaWatch) Look(c *schema.Catalog, self op.Key) []apitype.Alert {
	if c == nil || c.Hash() == w.catalog {
		return w.alerts
	}
	failing, err := sandbox.FailingTexts(c)
	if err != nil {
		return w.alerts // The tables fail with the same error, and report it.
	}
	w.catalog, w.alerts = c.Hash(), nil
	if len(failing) > 0 {
		w.alerts = append(w.alerts, apitype.Alert{Kind: FailingText, Key: self, Command: "tidewatch schema", Message: fmt.Sprintf(
			"cannot use the %s, after concurrent changes to the schema. Such a view cannot be read, and such a trigger refuses the writes that could fire it, but a second spelling of a procedure never fires. "+
				"Have a founder check each, drop it and create it again", strings.Join(failing, " or the "))})
	}
	var dropped []string
	for _, u := range c.DroppedUniques() {
		dropped = append(dropped, fmt.Sprintf("UNIQUE %s on %s, which leaves out %s", u.Parts, u.Table, u.Lacking))
	}
	if len(dropped) > 0 {
		w.alerts = append(w.alerts, apitype.Alert{Kind: DroppedUnique, Key: self, Command: "tidewatch schema", Message: fmt.Sprintf(
			"no longer enforces %s. A concurrent policy reads that column, so a member could have hidden others' rows. "+
				"This alert ends with the next change to the schema", strings.Join(dropped, ", or "))})
	}
	return w.alerts
}

func (s *survey) checkDisarmed() {
	if change, found := s.ledger.Roster().DisarmedPolicy(); found {
		s.add(DisarmedPolicy, s.self, "tidewatch schema", "holds the change of policy %s, which is concurrent with a founder's retirement, and so binds no writer who has not seen it. "+
			"Have the founders check the policy, and replace it, if only by other words for the same rule", change.Short())
	}
}

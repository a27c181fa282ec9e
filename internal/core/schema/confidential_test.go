package schema_test

import (
	"strings"
	"testing"

	"tidewatch.example/tidewatch/internal/core/schema"
)

func TestASecondReaderIsNotTakenForAColumn(t *testing.T) {
	const roles = "CREATE ROLE doctor GRANTED BY founder; CREATE ROLE counsellor GRANTED BY founder; "
	for rest, isSlip := range map[string]bool{"counsellor": true, "counsellor NOT NULL": true, "counsellor TEXT": false, "note": false} {
		err := schema.CheckDraft(nil, roles+"CREATE TABLE t (id TEXT PRIMARY KEY, history ERASABLE TEXT FOR doctor, "+rest+")")
		if isSlip != (err != nil) || isSlip && !strings.Contains(err.Error(), "name one role") {
			t.Errorf("a column that is followed by %q gives %v", rest, err)
		}
	}
}

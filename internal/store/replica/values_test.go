package replica

import (
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/core/value"
)

func TestAHandleThatIsCopiedOutOfItsGroupNamesNothing(t *testing.T) {
	inRoot, _ := value.New(schema.Root, nil)
	inNorth, _ := value.New("north", nil)
	named := Namings{}
	for _, cell := range []op.Value{op.Text(inRoot.String()), op.Text(inNorth.String()), op.Text(inRoot.String() + "0"), op.Int(1), {}} {
		named.add(new(schema.Table), nil, cell, 7) // The table has no groups.
	}
	if len(named) != 1 || named[inRoot].Written != 7 {
		t.Errorf("the rows name %v", named)
	}
}

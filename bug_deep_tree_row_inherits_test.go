package tidewatch_test

import (
	"testing"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugARowUnderAVeryDeepTreeInherits(t *testing.T) {
	knownbug.Expect(t, "deep-tree-row-inherits")
	w, _ := retypedUnderADeepTree(t)
	w.want(`[[5]]`, selectRetypedStep)
}

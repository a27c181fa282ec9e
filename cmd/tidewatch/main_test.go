package main

import (
	"go/build"
	"slices"
	"testing"
)

// Only a machine with no zones of its own, such as the container, can show it by a wrong time.
func TestTheProgramCarriesTheTimeZones(t *testing.T) {
	if p, err := build.ImportDir(".", 0); err != nil || !slices.Contains(p.Imports, "time/tzdata") {
		t.Errorf("it imports %v: %v", p.Imports, err)
	}
}

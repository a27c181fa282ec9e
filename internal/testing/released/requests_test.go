//go:build unix

package released_test

import (
	"testing"

	"tidewatch.example/tidewatch"
)

// The op of a grant with a name in a group was the name's in d1b82ab3, and is the grant's in later builds.
func TestARetriedGrantIsAnsweredAsItsReleaseAnsweredIt(t *testing.T) {
	forEachArchive(t, []string{"*-requests"}, func(t *testing.T, f *fixture) {
		d := f.Devices[0]
		dir := stampAsOriginal(f.folders[d.Name].unpack(t))
		for range 2 { // The second opening reads what the first has migrated.
			must(0, checkAlone(t, d, dir).Close())
		}
		r := open(t, d.Name, dir, tidewatch.Options{Offline: true})
		grant := tidewatch.Grant{Key: must(tidewatch.DeviceKey(t.TempDir())), Role: "volunteer", Scope: "north", Name: "Vera"}
		for _, attempt := range []string{"first", "retried"} {
			result := must(r.Do(t.Context(), tidewatch.Action{Grants: []tidewatch.Grant{grant}, RequestID: "later"}))
			if kind := must(r.Op(t.Context(), *result.Op)).Kind; kind != "grants" {
				t.Errorf("the %s answer to a later request names an operation of the kind %s", attempt, kind)
			}
		}
	})
}

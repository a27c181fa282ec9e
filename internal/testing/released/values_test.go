//go:build unix

package released_test

import (
	"bytes"
	"testing"

	"tidewatch.example/tidewatch"
)

var withValues = []string{"*-values", "*-encrypted"}

func TestAFolderKeepsItsValuesAndSendsTheUnsent(t *testing.T) {
	forEachArchive(t, withValues, func(t *testing.T, f *fixture) {
		all := map[string]*replica{}
		for _, d := range f.Devices {
			dir := stampAsOriginal(f.folders[d.Name].unpack(t))
			if f.Passphrase != "" {
				must(0, tidewatch.Unlock(dir, []byte(f.Passphrase)))
			}
			must(0, checkAlone(t, d, dir).Close())
			must(0, tidewatch.Encrypt(dir, []byte("correct horse"))) // Every file of a plain folder must pass for the replica's own.
			all[d.Name] = checkAlone(t, d, dir)
			all[d.Name].checkValues(f, d.Values)
			all[d.Name].checkVerifies()
		}
		f.link(all)
		for _, d := range f.Devices {
			all[d.Name].awaitAnswers(d.Reunited)
		}
		hub := all[f.Devices[0].Name]
		hub.checkValues(f, hub.namedValues())
	})
}

func TestABackupGivesBackItsValues(t *testing.T) {
	forEachArchive(t, withValues, func(t *testing.T, f *fixture) {
		r := f.restore(t)
		r.checkValues(f, r.namedValues())
	})
}

func (r *replica) namedValues() (handles []string) {
	for _, row := range must(r.Query(r.t.Context(), "SELECT photo FROM photos UNION SELECT photo FROM maps")).Rows {
		handles = append(handles, row[0].Text())
	}
	return handles
}

func (r *replica) checkValues(f *fixture, handles []string) {
	r.t.Helper()
	if len(handles) == 0 {
		r.t.Errorf("%s has no values to check", r.name)
	}
	for _, handle := range handles {
		if got, err := r.GetValue(r.t.Context(), handle); err != nil || !bytes.Equal(got, f.Values[handle]) {
			r.t.Errorf("%s gives %d bytes of %s: %v", r.name, len(got), handle, err)
		}
	}
}

package tidewatch_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// docs/operating.md: with the key and an export, put the key in an empty folder and import the export.
func TestBugADevicesOwnExportRestoresAllItsGroups(t *testing.T) {
	knownbug.Expect(t, "restore-refuses-second-group")
	// A coordinator's grant is made in the root, and a volunteer's in its group.
	for name, role := range map[string]string{"control": "coordinator", "volunteer": "volunteer"} {
		t.Run(name, func(t *testing.T) {
			c := newCounty(t)
			phone, dir := c.enrol("volunteer", "south")
			c.grant(phone.Key(), role, "north")
			eventually(t, "the phone follows both groups", follows(t, phone, "north", "south"))
			must(0, phone.Pause())
			unsent := *must(phone.Exec(t.Context(), `INSERT INTO reports VALUES ('north', 'gym', 7, 'unsent')`)).Op
			var backup bytes.Buffer
			must(0, phone.Export(t.Context(), &backup, tidewatch.Holdings{}))
			want := must(phone.Status())
			must(0, phone.Close())

			fresh := t.TempDir()
			must(0, os.WriteFile(filepath.Join(fresh, "key"), must(os.ReadFile(filepath.Join(dir, "key"))), 0o600))
			restored := c.open(fresh, tidewatch.Options{Offline: true})
			var report tidewatch.ImportReport
			for range 3 { // Importing again does not help.
				report = must(restored.Import(t.Context(), bytes.NewReader(backup.Bytes()), 0, nil))
			}
			got := must(restored.Status())
			if report.Refused > 0 || got.StateHash != want.StateHash || second(restored.Op(t.Context(), unsent)) != nil {
				t.Fatalf("the restored device has %d of %d operations; its unsent write: %v; refusals: %v",
					got.Position, want.Position, second(restored.Op(t.Context(), unsent)), report.Refusals)
			}
		})
	}
}

// The same refusal meets a device with no network that has been given a second group.
func TestBugAFileBringsADeviceItsSecondGroup(t *testing.T) {
	knownbug.Expect(t, "restore-refuses-second-group")
	for name, role := range map[string]string{"control": "coordinator", "volunteer": "volunteer"} {
		t.Run(name, func(t *testing.T) {
			c := newCounty(t)
			phone, _ := c.enrol("volunteer", "south")
			must(0, phone.Pause())
			c.grant(phone.Key(), role, "north")
			var report tidewatch.ImportReport
			for range 3 {
				var file bytes.Buffer
				must(0, c.hub.Export(t.Context(), &file, must(phone.Holdings())))
				report = must(phone.Import(t.Context(), &file, 0, nil))
			}
			if groups := tasksOf(t, phone).Groups; len(groups) != 2 || report.Refused > 0 {
				t.Fatalf("the phone follows %q; refusals: %v", groups, report.Refusals)
			}
		})
	}
}

package replica

import (
	"errors"
	"testing"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// The first try finds no row, and so leaves no note in the log. Its retry must not delete a row that has come since.
func TestBugARetryOfAWriteThatChangedNothingActsAfterDamage(t *testing.T) {
	knownbug.Expect(t, "damaged-slot-forgets-answer")
	d := foundDevice(t)
	try := func() {
		x := &txn{id: "once", sql: `DELETE FROM stock`}
		must(0, errors.Join(d.group(x), x.err))
	}
	try()
	d.exec(`INSERT INTO stock VALUES ('north', 'a', 1)`)
	fs := d.fs.Kill()
	fs.Flip(requestsFile, 0, 0)
	d = openDevice(t, fs, founder)
	try()
	d.wantStock(`[["a" 1]]`)
}

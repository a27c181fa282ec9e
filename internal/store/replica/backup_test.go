package replica

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"testing"

	"tidewatch.example/tidewatch/apitype"
)

func TestABackupIsNoLargerThanItsLog(t *testing.T) {
	a, b := pair(t)
	var writes []*txn
	for i := range 200 {
		writes = append(writes, &txn{sql: fmt.Sprintf("INSERT INTO stock VALUES ('north', 'item %d', 1)", i)})
	}
	must(0, b.group(writes...))
	a.pull(b)

	var backup bytes.Buffer
	must(0, must(a.PlanExport(apitype.Holdings{})).Write(t.Context(), &backup))
	file := must(a.fs.Open("ops.log"))
	defer file.Close()
	log := bytes.TrimRight(must(io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64))), "\x00")
	if a.Log.Len() < 200 || backup.Len() > len(log) {
		t.Errorf("%d operations take %d bytes in the backup, and %d in the log", a.Log.Len(), backup.Len(), len(log))
	}
}

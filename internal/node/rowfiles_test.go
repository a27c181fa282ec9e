package node

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/transfer"
)

// A meddledImport runs a statement before the second batch of kept rows is saved, and counts the batches that are.
type meddledImport struct {
	*host
	meanwhile      string
	offered, saved int
}

func (m *meddledImport) SaveInserts(ctx context.Context, batch *replica.InsertBatch) (replica.Result, error) {
	if m.offered++; m.offered == 2 {
		must(m.answer(ctx, m.meanwhile))
	}
	result, err := m.Node.SaveInserts(ctx, batch)
	if err == nil {
		m.saved++
	}
	return result, err
}

const (
	importedSchema = `CREATE TABLE site (id INTEGER PRIMARY KEY); CREATE TABLE other (id INTEGER PRIMARY KEY);
		CREATE TABLE item (id INTEGER PRIMARY KEY, tag TEXT COLLATE NOCASE UNIQUE, site INTEGER REFERENCES site, n COUNTER, note TEXT DEFAULT 'none')`
	importedRows = 5100 // which take two operations
)

// itemsFile is long enough for two trials. Only its last row points at a site.
func itemsFile(lastLine string) []byte {
	file := []byte("id,tag,site,n\n")
	for i := range importedRows - 1 {
		file = fmt.Appendf(file, "%d,tag%050d,,2\n", i, i)
	}
	return append(file, lastLine...)
}

func TestRowsThatATrialHasKeptAreSavedOnlyWhileTheirSQLWouldGiveTheSame(t *testing.T) {
	for meanwhile, want := range map[string]struct {
		kept   int
		answer string
	}{
		`INSERT INTO other VALUES (1)`:              {2, "[[5100 10200 5100]]"},
		`INSERT INTO item (id, n) VALUES (-1, 0)`:   {1, "[[5101 10200 5101]]"},
		`ALTER TABLE item ADD COLUMN late TEXT`:     {1, "[[5100 10200 5100]]"},
		`INSERT INTO item (id) VALUES (9999)`:       {1, "UNIQUE constraint failed: item.id"},
		`UPDATE item SET tag = 'LAST' WHERE id = 7`: {1, "UNIQUE constraint failed: item.tag"},
		`DELETE FROM site`:                          {1, "FOREIGN KEY constraint failed"},
	} {
		t.Run(meanwhile, func(t *testing.T) {
			t.Parallel()
			m := &meddledImport{host: foundWith(t, importedSchema), meanwhile: meanwhile}
			must(m.answer(m.ctx(), `INSERT INTO site VALUES (1)`))
			_, err := transfer.ImportCSV(m.ctx(), m, itemsFile("9999,last,1,2"), transfer.CSVOptions{Table: "item"})
			got := fmt.Sprint(err)
			if err == nil {
				got = must(m.answer(m.ctx(), `SELECT count(*), sum(n), sum(note = 'none') FROM item`))
			}
			if !strings.Contains(got, want.answer) || m.saved != want.kept {
				t.Errorf("%d kept batches are saved, and the outcome is %s", m.saved, got)
			}
		})
	}
}

func TestRowsThatAreTriedApartStillClash(t *testing.T) {
	for _, lastLine := range []string{"3,last,,2", fmt.Sprintf("9999,TAG%050d,,2", 3)} {
		t.Run(lastLine, func(t *testing.T) {
			t.Parallel()
			h := foundWith(t, importedSchema)
			report := must(transfer.ImportCSV(h.ctx(), h, itemsFile(lastLine), transfer.CSVOptions{Table: "item"}))
			if report.Rows != importedRows || report.Saved != 0 || len(report.Problems) != 1 || report.Problems[0].Line != importedRows+1 {
				t.Errorf("the report is %+v", report)
			}
		})
	}
}

package gorm_test

import (
	"testing"

	"gorm.io/driver/sqlite"
	"gorm.io/gorm"
	"gorm.io/gorm/logger"

	"tidewatch.example/tidewatch/internal/testing/apitest"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/sqldriver"
)

func TestBugGORMCannotDropAColumn(t *testing.T) {
	knownbug.Expect(t, "gorm-cannot-drop-column")
	type Crate struct {
		ID    uint
		Label string
	}
	pool := sqldriver.Wrap(apitest.Found(t).DB)
	defer pool.Close()
	db := must(gorm.Open(sqlite.New(sqlite.Config{Conn: pool}), &gorm.Config{Logger: logger.Discard}))
	must(0, db.AutoMigrate(&Crate{}))
	if err := db.Migrator().DropColumn(&Crate{}, "Label"); err != nil {
		t.Error(err)
	}
}

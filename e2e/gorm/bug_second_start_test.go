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

func TestBugAnUnchangedDecimalColumnFailsTheSecondMigration(t *testing.T) {
	knownbug.Expect(t, "gorm-fails-second-start")
	type Product struct {
		ID    uint
		Price float64 `gorm:"type:decimal(10,2)"`
	}
	pool := sqldriver.Wrap(apitest.Found(t).DB)
	defer pool.Close()
	db := must(gorm.Open(sqlite.New(sqlite.Config{Conn: pool}), &gorm.Config{Logger: logger.Discard}))
	for _, start := range []string{"first", "second"} {
		if err := db.AutoMigrate(&Product{}); err != nil {
			t.Fatalf("at the %s start: %v", start, err)
		}
	}
}

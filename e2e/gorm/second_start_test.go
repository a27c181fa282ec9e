package gorm_test

import (
	"testing"

	"gorm.io/driver/sqlite"
	"gorm.io/gorm"
	"gorm.io/gorm/logger"

	"tidewatch.example/tidewatch/internal/testing/apitest"
	"tidewatch.example/tidewatch/sqldriver"
)

func TestAnUnchangedDecimalColumnPassesTheSecondMigration(t *testing.T) {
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
	var declared string
	must(0, db.Raw(`SELECT type FROM pragma_table_info('products') WHERE name = 'price'`).Row().Scan(&declared))
	if declared != "decimal(10,2)" {
		t.Errorf("the column's type is %q", declared)
	}
}

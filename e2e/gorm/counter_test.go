package gorm_test

import (
	"strings"
	"testing"

	"gorm.io/gorm"
	"gorm.io/gorm/clause"

	"tidewatch.example/tidewatch/internal/testing/apitest"
)

// Most columns of a Pallet stay empty, so Updates leaves them out.
type Pallet struct {
	ID                       uint
	Note, Aisle, Donor, Size string
	Quantity                 int `gorm:"type:COUNTER"`
}

func TestSavingAStructThatWasReadBeforeAnAdditionIsRefused(t *testing.T) {
	withEachDriver(t, func(t *testing.T, db *gorm.DB, _ *apitest.Replica) {
		must(0, db.AutoMigrate(&Pallet{}))
		stale := Pallet{Note: "dry", Quantity: 40}
		must(0, db.Create(&stale).Error)
		want := func(note string, quantity int) (read Pallet) {
			t.Helper()
			must(0, db.First(&read).Error)
			if read.Note != note || read.Quantity != quantity {
				t.Fatalf("the row is %+v, want %q and %d", read, note, quantity)
			}
			return read
		}
		must(0, db.Model(&Pallet{ID: stale.ID}).Update("quantity", gorm.Expr("quantity + 4")).Error)

		stale.Note = "damp"
		for name, result := range map[string]*gorm.DB{
			"Save":      db.Save(&stale),
			"Updates":   db.Model(&Pallet{ID: stale.ID}).Updates(stale),
			"an upsert": db.Clauses(clause.OnConflict{UpdateAll: true}).Create(&stale),
		} {
			if result.Error == nil || !strings.Contains(result.Error.Error(), "holds 44") {
				t.Errorf("%s gives %v", name, result.Error)
			}
		}
		fresh := want("dry", 44)
		fresh.Note = "damp"
		must(0, db.Save(&fresh).Error)
		want("damp", 44)
		must(0, db.Model(&fresh).UpdateColumn("quantity", gorm.Expr("recount(?)", 7)).Error)
		want("damp", 7)
	})
}

package gorm_test

import (
	"errors"
	"fmt"
	"testing"

	"gorm.io/driver/sqlite"
	"gorm.io/gorm"
	"gorm.io/gorm/logger"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/apitest"
	"tidewatch.example/tidewatch/sqldriver"
)

type Trolley struct{ ID uint }

type Crate struct {
	ID        uint
	Label     string `gorm:"index"`
	Code      string `gorm:"unique"`
	Weight    int    `gorm:"default:3"`
	TrolleyID *uint
	Trolley   *Trolley
}

func withCrates(t *testing.T) *gorm.DB {
	pool := sqldriver.Wrap(apitest.Found(t).DB)
	t.Cleanup(func() { pool.Close() })
	db := must(gorm.Open(sqlite.New(sqlite.Config{Conn: pool}), &gorm.Config{Logger: logger.Discard, TranslateError: true}))
	must(0, db.AutoMigrate(&Trolley{}, &Crate{}))
	must(0, db.Create(&Crate{ID: 1, Label: "cots", Code: "a"}).Error)
	return db
}

func crates(db *gorm.DB) string {
	var rows []map[string]any
	must(0, db.Table("crates").Find(&rows).Error)
	return fmt.Sprint(rows)
}

func TestGORMDropsAColumnInPlace(t *testing.T) {
	db := withCrates(t)
	if err := db.Migrator().DropColumn(&Crate{}, "Label"); err != nil {
		t.Fatal(err)
	}
	if got := crates(db); got != "[map[code:a id:1 trolley_id:<nil> weight:3]]" || db.Migrator().HasTable("crates__temp") {
		t.Errorf("the crates are %s, or their copy is there", got)
	}
}

func TestACopyThatChangesAnythingElseIsStillRefused(t *testing.T) {
	db := withCrates(t)
	before := crates(db)
	type Crate struct {
		Weight int `gorm:"default:4"`
	}
	for what, err := range map[string]error{
		"a default":    db.Migrator().AlterColumn(&Crate{}, "Weight"),
		"a constraint": db.Migrator().DropConstraint(&Crate{}, "uni_crates_code"),
	} {
		if !errors.Is(err, tidewatch.ErrSyntax) || crates(db) != before {
			t.Errorf("changing %s gave %v, and left %s", what, err, crates(db))
		}
	}
}

func TestATableWithTheNameOfACopyCanBeMade(t *testing.T) {
	db := withCrates(t)
	must(0, db.Transaction(func(tx *gorm.DB) error { return tx.Exec("CREATE TABLE `bins__temp` (id INTEGER PRIMARY KEY)").Error }))
	if !db.Migrator().HasTable("bins__temp") {
		t.Error("the table is missing")
	}
}

func TestGORMTranslatesErrors(t *testing.T) {
	db := withCrates(t)
	for want, crates := range map[error][]Crate{
		gorm.ErrDuplicatedKey:      {{ID: 1, Code: "b"}, {ID: 2, Code: "a"}},
		gorm.ErrForeignKeyViolated: {{ID: 3, Code: "c", TrolleyID: new(uint(9))}},
	} {
		for _, crate := range crates {
			if err := db.Create(&crate).Error; !errors.Is(err, want) {
				t.Errorf("%+v gave %v, want %v", crate, err, want)
			}
		}
	}
}

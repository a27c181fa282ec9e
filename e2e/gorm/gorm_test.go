// Package gorm_test runs GORM against a replica: in process through sqldriver, and over
// HTTP through libSQL's own Go driver.
package gorm_test

import (
	"database/sql"
	"errors"
	"reflect"
	"testing"
	"time"

	"github.com/tursodatabase/libsql-client-go/libsql"
	"gorm.io/driver/sqlite"
	"gorm.io/gorm"
	"gorm.io/gorm/logger"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/apitest"
	"tidewatch.example/tidewatch/sqldriver"
)

type Author struct {
	gorm.Model
	Email string `gorm:"uniqueIndex;not null"`
	Posts []Post `gorm:"constraint:OnDelete:CASCADE"`
}

type Post struct {
	ID        uint
	AuthorID  uint
	Title     string `gorm:"size:200"`
	Published bool   `gorm:"default:false"`
	Due       *time.Time
	Tags      []Tag `gorm:"many2many:post_tags;constraint:OnDelete:CASCADE"`
}

type Tag struct {
	ID   uint
	Name string `gorm:"unique"`
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// withEachDriver runs a test on a new replica through each driver.
func withEachDriver(t *testing.T, test func(*testing.T, *gorm.DB, *apitest.Replica)) {
	for name, connect := range map[string]func(*apitest.Replica) *sql.DB{
		"embedded": func(r *apitest.Replica) *sql.DB { return sqldriver.Wrap(r.DB) },
		"hrana": func(r *apitest.Replica) *sql.DB {
			return sql.OpenDB(must(libsql.NewConnector(r.Server.URL, libsql.WithAuthToken(apitest.Token))))
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := apitest.Found(t)
			pool := connect(r)
			defer pool.Close()
			test(t, must(gorm.Open(sqlite.New(sqlite.Config{Conn: pool}), &gorm.Config{Logger: logger.Discard})), r)
		})
	}
}

func TestGORM(t *testing.T) {
	withEachDriver(t, func(t *testing.T, db *gorm.DB, a *apitest.Replica) {
		b := a.Enrol("observer")
		migrate(t, db, a)
		use(t, db)

		heads := must(a.DB.Status()).Heads
		for _, table := range []string{"authors", "posts", "tags", "post_tags"} {
			q := tidewatch.Query{SQL: "SELECT * FROM " + table + " ORDER BY 1, 2", After: heads}
			first, second := must(a.DB.Read(t.Context(), q)).Rows, must(b.DB.Read(t.Context(), q)).Rows
			if len(first) == 0 || !reflect.DeepEqual(first, second) {
				t.Errorf("%s has %v here, and %v on a second replica", table, first, second)
			}
		}
	})
}

func migrate(t *testing.T, db *gorm.DB, r *apitest.Replica) {
	must(0, db.AutoMigrate(&Author{}, &Post{}, &Tag{}))
	position := must(r.DB.Status()).Position
	must(0, db.AutoMigrate(&Author{}, &Post{}, &Tag{}))
	if now := must(r.DB.Status()).Position; now != position {
		t.Errorf("migrating again wrote %d operations", now-position)
	}
}

func use(t *testing.T, db *gorm.DB) {
	due := time.Date(2027, 1, 4, 14, 0, 0, 0, time.UTC)
	vera := Author{Email: "vera@example.org", Posts: []Post{{Title: "Sandbags", Due: &due, Tags: []Tag{{Name: "urgent"}}}, {Title: "Boats"}}}
	sam := Author{Email: "sam@example.org", Posts: []Post{{Title: "Meals"}}}
	must(0, db.Create([]*Author{&vera, &sam}).Error)
	if err := db.Create(&Author{Email: vera.Email}).Error; err == nil {
		t.Error("an address was taken twice")
	}
	vera.Posts[0].Published = true
	must(0, db.Save(&vera.Posts[0]).Error)

	undo := errors.New("undo")
	if err := db.Transaction(func(tx *gorm.DB) error { return errors.Join(tx.Delete(&vera).Error, undo) }); !errors.Is(err, undo) {
		t.Errorf("a transaction ended with %v", err)
	}
	must(0, db.Transaction(func(tx *gorm.DB) error {
		tx.Transaction(func(inner *gorm.DB) error { return errors.Join(inner.Unscoped().Delete(&vera).Error, undo) })
		return tx.Unscoped().Delete(&sam).Error
	}))

	var titles []string
	must(0, db.Model(&Post{}).Joins("JOIN authors ON authors.id = author_id").Order("title").Pluck("title", &titles).Error)
	if !reflect.DeepEqual(titles, []string{"Boats", "Sandbags"}) {
		t.Errorf("the posts are %q", titles)
	}
	var got Author
	must(0, db.Preload("Posts", "published").Preload("Posts.Tags").First(&got, vera.ID).Error)
	if len(got.Posts) != 1 || !got.Posts[0].Due.Equal(due) || got.Posts[0].Tags[0].Name != "urgent" || !got.CreatedAt.Equal(vera.CreatedAt) {
		t.Errorf("read back %+v", got)
	}
}

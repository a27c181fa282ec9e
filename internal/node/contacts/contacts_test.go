package contacts

import (
	"errors"
	"maps"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
)

var (
	ana, ben, stranger = op.Key{1}, op.Key{2}, op.Key{3}
	hub, liar          = op.Key{10}, op.Key{11}
)

func isMember(k op.Key) bool { return k != stranger }

func ago(now time.Time, age time.Duration) Contact {
	return Contact{AtMs: now.Add(-age).UnixMilli(), Build: "v1", Behind: Unknown, Unsent: 3}
}

// ask has one book question another, whose clock is a year ahead, and returns the answer's size.
func ask(t *testing.T, now time.Time, asker *Book, key op.Key, asked *Book) int {
	t.Helper()
	report, err := asked.Answer(yearAfter(now), asker.Question(now, key))
	if err == nil {
		err = asker.Hear(now, key, report, isMember)
	}
	if err != nil {
		t.Fatal(err)
	}
	return len(report)
}

func yearAfter(now time.Time) time.Time { return now.Add(365 * 24 * time.Hour) }

func want(t *testing.T, b *Book, sightings map[op.Key]Sighting) {
	t.Helper()
	if got := b.Latest(); !maps.Equal(got, sightings) {
		t.Errorf("got %v, want %v", got, sightings)
	}
}

func TestTheLatestWordCountsWhateverTheClocks(t *testing.T) {
	var own, other, third, restored Book
	now := time.Now()
	own.Note(now, ana, ago(now, time.Minute))
	own.Note(now, ben, ago(now, time.Hour))
	for _, member := range []op.Key{ana, ben, stranger} {
		other.Note(yearAfter(now), member, ago(yearAfter(now), 10*time.Minute))
	}
	first := ask(t, now, &own, hub, &other)
	latest := map[op.Key]Sighting{ana: {Contact: ago(now, time.Minute)}, ben: {ago(now, 10*time.Minute), hub}}
	want(t, &own, latest)
	if again := ask(t, now, &own, hub, &other); again != 1 {
		t.Errorf("the first answer had %d bytes, and the second %d, with no news", first, again)
	}

	saved := own.TakeUnsaved(now)
	if err := restored.Restore(saved[:len(saved)-1]); err == nil || len(restored.Latest()) > 0 {
		t.Error("a part of a book was restored")
	}
	if err := restored.Restore(saved); err != nil || own.TakeUnsaved(now) != nil {
		t.Error("the book is still unsaved:", err)
	}
	want(t, &restored, latest)

	report, _ := own.Answer(now, third.Question(now, hub))
	if err := third.Hear(now, hub, report, isMember); err != nil || third.Latest()[ben].AtMs != ago(now, time.Hour).AtMs {
		t.Error("a hub has passed on another's word:", err)
	}
}

func TestAnHonestWordReturnsOnceALiarIsNoHub(t *testing.T) {
	var own, honest, lying Book
	now := time.Now()
	honest.Note(yearAfter(now), ana, ago(yearAfter(now), time.Hour))
	lying.Note(yearAfter(now), ana, ago(yearAfter(now), -time.Hour))
	ask(t, now, &own, hub, &honest)
	ask(t, now, &own, liar, &lying)
	want(t, &own, map[op.Key]Sighting{ana: {ago(now, 0), liar}})
	own.ForgetWordsOf(func(k op.Key) bool { return k == liar })
	ask(t, now, &own, hub, &honest)
	want(t, &own, map[op.Key]Sighting{ana: {ago(now, time.Hour), hub}})
}

func TestAContactFromAWrongClockGivesWay(t *testing.T) {
	var b Book
	now := time.Now()
	b.Note(yearAfter(now), ana, ago(yearAfter(now), 0))
	b.Note(now, ana, Contact{AtMs: now.UnixMilli()})
	b.Note(now, ana, ago(now, time.Minute)) // An older link of the same key ends.
	want(t, &b, map[op.Key]Sighting{ana: {Contact: Contact{AtMs: now.UnixMilli(), Build: "v1"}}})
}

func FuzzAReportOfAnyBytes(f *testing.F) {
	now := time.Now()
	f.Add(appendReport(nil, now.UnixMilli(), []entry{{ana, ago(now, time.Hour)}, {ben, ago(now, 0)}}))
	f.Fuzz(func(t *testing.T, report []byte) {
		var b, restored Book
		if b.Hear(now, hub, report, isMember) != nil {
			return
		}
		if err := restored.Restore(b.TakeUnsaved(now)); err != nil {
			t.Fatal(err)
		}
		want(t, &restored, b.Latest())
	})
}

func TestAKeyThatBecomesAMemberIsAskedAboutAgain(t *testing.T) {
	var own, other Book
	now := time.Now()
	other.Note(yearAfter(now), stranger, ago(yearAfter(now), time.Hour))
	whole := ask(t, now, &own, hub, &other)
	if own.Reconsider(isMember); ask(t, now, &own, hub, &other) >= whole {
		t.Error("the hub is asked for everything again, though nobody has become a member")
	}
	everyone := func(op.Key) bool { return true }
	own.Reconsider(everyone)
	report, err := other.Answer(yearAfter(now), own.Question(now, hub))
	if err := errors.Join(err, own.Hear(now, hub, report, everyone)); err != nil {
		t.Fatal(err)
	}
	want(t, &own, map[op.Key]Sighting{stranger: {ago(now, time.Hour), hub}})
}

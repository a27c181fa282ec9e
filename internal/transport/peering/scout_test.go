package peering

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
)

// runAmongLiars has no liar's link ever be level. It returns how long it took until an honest hub had brought the group, or the whole length.
func (l *leaf) runAmongLiars(length time.Duration, isHonest func(op.Key) bool) time.Duration {
	for elapsed := time.Duration(0); elapsed < length; elapsed += time.Second {
		l.run(time.Second)
		for i := range l.links {
			p := &l.links[i]
			if p.IsLevel, p.HasBroughtGroup = isHonest(p.Key), isHonest(p.Key); p.HasBroughtGroup {
				l.interest.NewsAt, l.interest.HasEmptyGroup = l.now, false
				return elapsed
			}
		}
	}
	return length
}

func TestAPhoneWhoseHubsAllWithholdFindsTheHonestOneAndKeepsIt(t *testing.T) {
	for phone := range 50 {
		known := independentHubs(10)
		l, honest := newLeaf(fmt.Sprint(phone), known...), known[phone%len(known)]
		l.interest.NewsAt, l.interest.HasEmptyGroup = l.now, true
		if took := l.runAmongLiars(time.Minute, func(k op.Key) bool { return k == honest }); took == time.Minute {
			t.Fatalf("after a minute, phone %d has only the hubs %v", phone, l.peers())
		}
		wasScouted := l.book.scout == honest
		if l.run(quietTime - time.Second); wasScouted && (len(l.links) != HubPlaces || !slices.Contains(l.peers(), honest)) {
			t.Fatalf("phone %d ends with the hubs %v, and the honest one is %v", phone, l.peers(), honest)
		}
	}
}

// A thief has minted fifty hubs, which hold all the places when they begin to withhold.
func TestAScoutGoesToAnotherFamilyOnceAGroupHasBeenQuiet(t *testing.T) {
	var known []op.Key
	for n := range 50 {
		known = append(known, hubIn(1, n))
	}
	l := newLeaf("phone", known...)
	l.run(time.Minute)
	honest := hubIn(2, 50)
	l.hear(append(known, honest)...)
	for i := range l.links {
		l.links[i].Given = true // so that the places stay as they are
	}
	l.interest.NewsAt = l.now
	if took := l.runAmongLiars(2*quietTime, func(k op.Key) bool { return k == honest }); took < quietTime-time.Second || took > quietTime {
		t.Errorf("the honest hub was called after %v of silence", took)
	}
}

func TestScoutsAreFewInAQuietGroupAndNoneInABusyOne(t *testing.T) {
	plain, busy, quiet := newLeaf("phone", independentHubs(60)...), newLeaf("phone", independentHubs(60)...), newLeaf("phone", independentHubs(60)...)
	quiet.interest.NewsAt = quiet.now
	for range 120 {
		busy.interest.NewsAt = busy.now
		for _, l := range []*leaf{plain, busy, quiet} {
			l.runAmongLiars(30*time.Second, func(op.Key) bool { return false })
		}
	}
	if scouts := quiet.dials - plain.dials; busy.dials != plain.dials || scouts < 4 || scouts > 8 {
		t.Errorf("in an hour a phone dials %d times, %d in a busy group and %d in a quiet one", plain.dials, busy.dials, quiet.dials)
	}
	if !slices.Equal(quiet.peers(), plain.peers()) {
		t.Errorf("scouts that found nothing have changed the hubs from %v to %v", plain.peers(), quiet.peers())
	}
}

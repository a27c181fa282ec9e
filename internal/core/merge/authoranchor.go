package merge

import (
	"cmp"
	"maps"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
)

// From rules 2 on, an anchor may name an author instead of a write. It puts its change just after the latest live write
// of that author to the row, among those that are shallower. So one anchor follows any number of an author's writes exactly,
// wherever a cut falls, and no change states a time that another could take over. See docs/protocol/tables.md.

// An authorIndex has each author's live writes to a row. It is good until the row or a verdict changes.
type authorIndex struct {
	from     int64                  // it has all the writes whose base time is at least this
	byAuthor map[uint64][]peakSoFar // by ascending depth
}

// A peakSoFar is the greatest base time among an author's writes up to a depth.
type peakSoFar struct {
	depth uint32
	time  int64
}

// peakBefore is the greatest base time of an author's live writes that are shallower than a write.
// It may miss those that are earlier than that write.
func (r *Row) peakBefore(write Stamp, author uint64, a Archive, log Log) (time int64, found bool, err error) {
	if r.authors == nil || write.Time < r.authors.from {
		from := write.Time
		if r.authors != nil {
			from = 0 // so that the history is read twice at most
		}
		if r.authors, err = r.indexAuthors(from, a, log); err != nil {
			return 0, false, err
		}
	}
	peaks := r.authors.byAuthor[author]
	shallower, _ := slices.BinarySearchFunc(peaks, write.Depth, func(p peakSoFar, depth uint32) int { return cmp.Compare(p.depth, depth) })
	if shallower == 0 {
		return 0, false, nil
	}
	return peaks[shallower-1].time, true, nil
}

func (r *Row) indexAuthors(from int64, a Archive, log Log) (*authorIndex, error) {
	var writes []entry
	err := r.walkFrom(a, from, func(e *entry) {
		if e.baseCeiling() >= from && log.IsJudgedLive(e.Pos) {
			writes = append(writes, entry{e.Stamp, slices.DeleteFunc(slices.Clone(e.anchors), op.Anchor.NamesAuthor)})
		}
	})
	slices.SortFunc(writes, func(a, b entry) int { return cmp.Compare(a.Depth, b.Depth) })
	x := &authorIndex{from: from, byAuthor: map[uint64][]peakSoFar{}}
	for i := 0; i < len(writes) && err == nil; i++ {
		var base Stamp
		base, err = r.place(&writes[i], a, log)
		author := log.Origin(base.Pos).Author
		if peaks := x.byAuthor[author]; len(peaks) == 0 || base.Time > peaks[len(peaks)-1].time {
			x.byAuthor[author] = append(peaks, peakSoFar{base.Depth, base.Time})
		}
	}
	return x, err
}

// baseCeiling is the latest time that a write can have without its anchors on authors.
func (e *entry) baseCeiling() int64 {
	ceiling := e.Time
	for _, a := range e.anchors {
		if !a.NamesAuthor() {
			ceiling = max(ceiling, a.To)
		}
	}
	return ceiling
}

// An authorsLead is how far one author's writes to a row are ahead of the writer's clock.
type authorsLead struct {
	author     uint64
	live, all  int64 // the greatest time that a live write can have, and that any can
	isFollowed bool  // some anchor puts a write just after one of this author's
}

// toFollow is the time that a change needs in order to follow a write of the author, and all that is anchored on that.
func (l *authorsLead) toFollow(time int64) int64 {
	if l.isFollowed && time != 0 {
		return successor(time)
	}
	return time
}

// An AnchorRoom is how many more anchors a transaction may have: those that follow live writes, and the others.
type AnchorRoom struct{ Live, Dormant int }

// FollowAuthors is the timing of a change that follows all the row's writes, and is made when the writer's clock says now.
// It anchors on each author who is ahead, and singly only on writes outside its past.
// It takes the anchors that it uses from room.
func (r *Row) FollowAuthors(now int64, room *AnchorRoom, a Archive, log AuthorLog) (Timing, error) {
	t := Timing{Time: now}
	if r.ceiling < now || r.ceiling == now && !log.HasLeftovers() { // A leftover of this very time may be the deeper.
		return t, nil
	}
	authors, outside, err := r.authorsAhead(now, a, log)
	for _, l := range authors {
		if needed := l.toFollow(l.live); needed-now <= skewMs {
			t.Time = max(t.Time, needed)
		}
	}
	var live, dormant []lead
	for _, l := range authors {
		switch anchored := (lead{Anchor: op.AnchorOn(l.author, l.all)}); {
		case l.toFollow(l.live) > t.Time:
			live = append(live, anchored)
		case l.toFollow(l.all) > t.Time:
			dormant = append(dormant, anchored)
		}
	}
	slices.SortStableFunc(live, latestFirst)
	if len(live) > room.Live {
		t.Time, live, t.MayLast = live[room.Live].To, live[:room.Live], true // The rest can only be followed for good.
	}
	slices.SortStableFunc(dormant, latestFirst)
	dormant = dormant[:min(len(dormant), mostDormant, room.Dormant)]
	outside = chooseDormant(outside, min(mostDormant, room.Dormant-len(dormant)))
	room.Live, room.Dormant = room.Live-len(live), room.Dormant-len(dormant)-len(outside)
	for _, l := range slices.Concat(live, dormant, outside) {
		t.Anchors = append(t.Anchors, l.Anchor)
	}
	return t.NotBefore(now), err
}

// authorsAhead lists the authors whose writes in the writer's past are not behind its clock, in a fixed order. It also gives
// the writes outside that past which are ahead: leftovers, and those that it lacks and that a live write is anchored on. See also passFollowers.
func (r *Row) authorsAhead(now int64, a Archive, log AuthorLog) (authors []*authorsLead, outside []lead, err error) {
	var ahead []entry
	err = r.walkFrom(a, now, func(e *entry) {
		if e.ceiling() >= now && log.Author(e.Pos) != 0 {
			ahead = append(ahead, entry{e.Stamp, slices.Clone(e.anchors)})
		}
	})
	byTag := map[uint64]*authorsLead{}
	leadOf := func(tag uint64) *authorsLead {
		byTag[tag] = cmp.Or(byTag[tag], &authorsLead{author: tag})
		return byTag[tag]
	}
	list := leadList{now: now, log: log, places: map[writeName]int{}}
	for _, e := range ahead {
		time, liveTime := e.Time, e.Time // for which its own author answers, under any verdicts and under the present ones
		for _, anchor := range e.anchors {
			switch {
			case anchor.To <= now || err != nil:
			case anchor.NamesAuthor():
				leadOf(anchor.Author).isFollowed = true
			case anchor.To > successor(anchor.Time):
				var named Stamp
				if named, err = r.findNamed(anchor, a, log); named.Pos == 0 || log.IsJudgedLive(named.Pos) {
					liveTime = max(liveTime, anchor.To)
				}
				time = max(time, anchor.To)
			default:
				var named Stamp
				if named, err = r.findNamed(anchor, a, log); named.Pos == 0 || log.Author(named.Pos) == 0 {
					list.inheritUnheld(e.Stamp, anchor)
				} else {
					leadOf(log.Origin(named.Pos).Author).isFollowed = true
				}
			}
		}
		if log.IsLeftover(e.Pos) {
			list.lead(writeName{e.Time, log.ID(e.Pos)}, e.Stamp).To = successor(e.Time)
			continue
		}
		l := leadOf(log.Origin(e.Pos).Author)
		if l.all = max(l.all, time); log.IsJudgedLive(e.Pos) {
			l.live = max(l.live, liveTime)
		}
	}
	list.passFollowers(ahead)
	authors = slices.SortedFunc(maps.Values(byTag), func(a, b *authorsLead) int { return cmp.Compare(a.author, b.author) })
	return authors, slices.DeleteFunc(list.leads, func(l lead) bool { return l.To <= now }), err
}

// passFollowers has the change pass the leftovers that have their times from anchors. Those may be the deeper, so to share their time
// is not enough, and an anchor on one of them would keep the clock that it followed. The change anchors on that clock's own writes, with a small excess.
func (list *leadList) passFollowers(ahead []entry) {
	var followed int64
	for _, e := range ahead {
		if e.ceiling() > e.Time && list.log.IsLeftover(e.Pos) {
			followed = max(followed, e.ceiling())
		}
	}
	for _, e := range ahead {
		if e.Time >= list.now && e.Time <= followed {
			l := list.lead(writeName{e.Time, list.log.ID(e.Pos)}, e.Stamp)
			l.To = max(l.To, e.Time+min(successor(followed)-e.Time, skewMs))
		}
	}
}

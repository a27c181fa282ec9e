// Package pace chooses how soon a replica acts on news. It reads no clock.
//
// Short gaps between steps relay sooner, and long gaps cost less, since much of what a step costs is the same however
// little the step does. The rule is that a replica waits in proportion to how scarce its processor time is:
//
//   - The replica's own share is the part of the time for which a step is due or running. The share counts the waits for a
//     processor, so it is large in a process that is throttled, paused or starved by its host, however little that process is run.
//     The gap goes as the share over the rest of the time, and saves are spaced out faster still.
//   - A replica on a crowded machine takes the gaps that cost least for its traffic (engine.Cadence), since the time that it
//     finds spare is another process's. So does a leaf or a hub, for which each frame is dear.
//   - A hub's steps are mostly its followers' turns, each of which has a gap of its own. Longer steps would save the hub little, and every
//     write waits for a step at each hub on its way. So a hub's steps draw apart only when they nearly fill the time. Its saves do as any replica's.
//   - A phone whose only peers are hubs relays nothing, so it takes a step only as often as it would save, and saves at each.
//     Its share is small even on a machine that is full, so its gap grows with the share from the start, with the crowding, and with a slow disk.
//     It times those steps by its pusher's frames (Arrivals).
//     On a machine that is quite full, a phone with little traffic waits longer still (yield.go).
//
// So a replica with time to spare acts within a millisecond, unless it relays nothing and a batch is soon gathered (engine.Cadence.Batch).
// One that is short gets cheaper before it falls behind. Beyond shortShare it also does less for its peers (engine.Strain). See journal/one-rule-of-pacing.md.
package pace

import (
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/sync/engine"
)

// A Pacer follows one replica's steps. The zero Pacer has time to spare.
type Pacer struct {
	share float64       // of the time, averaged over about memory
	noted time.Time     // when the last step ended
	took  time.Duration // how long that step took, with its waits
	// usuallyTook is the same, averaged over a few steps.
	usuallyTook time.Duration
	// givenWay is how long the step in progress has waited for local writes.
	givenWay time.Duration
	// The replica counts as short, and as behind, until these times.
	shortEnds, behindEnds time.Time
	shortMemory           time.Duration // how long being short outlasts its signs
	tightAt               time.Time     // when steps last took more than roomyShare of the time
	saturation            saturation
}

// Conditions are what bears on the pace, besides the replica's own steps.
type Conditions struct {
	Cadence     engine.Cadence
	MachineLoad float64       // the part of all the machine's processor time that is taken, or zero if unknown
	DiskTakes   time.Duration // over a save, lately
}

// Gaps are the least times from the start of one step or save to the start of the next.
type Gaps struct {
	News   time.Duration // before a step that has frames to read or a save to ask for
	Write  time.Duration // before a step that has a local write to send
	Upkeep time.Duration // before any other step
	Save   time.Duration // between two saves of what the peers have sent
	// Delay is how much longer than usual the steps make an exchange with a peer that is as busy.
	Delay time.Duration
	// IsLastHop is set if Arrivals may time the steps.
	IsLastHop bool
}

const (
	// memory is about how far back a Pacer looks.
	memory = time.Second
	// evenGap is the gap between steps that take half of the time.
	evenGap = 60 * time.Millisecond
	// hubEvenGap is the same for a hub.
	hubEvenGap = 12 * time.Millisecond
	// savesPerShare says that a save comes after so many gaps, times the share. An operation waits for a step at every hop, and for a save only once.
	savesPerShare = 6
	// diskRest is how many times as long as a save takes the disk is left to local writes, which would wait for that save.
	diskRest = 4
	// A last hop's gap is longer by lastHopStretch times its share, and is at least lastHopDiskRest times as long as a save takes the disk.
	lastHopStretch, lastHopDiskRest = 4, 2
	// A machine counts as empty up to emptyLoad, and takes just the engine's cadence at crowdedLoad.
	emptyLoad, crowdedLoad = 0.25, 0.6
	// starvedShare is the share beyond which the processor counts as the replica's bottleneck.
	starvedShare = 0.5
	// shortShare is the share beyond which the replica does less for its peers.
	shortShare = 0.6
	// strainMemory is how long a strain outlasts its signs, which the strain itself may remove.
	strainMemory = 5 * time.Second
	// longestStrainMemory is the same for a replica that is short again whenever that time has passed.
	longestStrainMemory = 80 * time.Second
	// Being short saves a quarter of the work, so a replica whose steps have taken under roomyShare of
	// the time for roomyTime has room without that. Its host has given the processor back.
	roomyShare, roomyTime = 0.3, 2 * time.Second
)

// GaveWay leaves a wait for local writes out of the step in progress.
func (p *Pacer) GaveWay(wait time.Duration) { p.givenWay += wait }

// NoteStep records a step that should have begun at due, and has just ended.
func (p *Pacer) NoteStep(due, now time.Time) {
	due, p.givenWay = due.Add(p.givenWay), 0
	elapsed := now.Sub(p.noted)
	if elapsed <= 0 {
		return
	}
	busy := min(max(now.Sub(due), 0), elapsed)
	weight := min(float64(elapsed)/float64(memory), 1)
	p.share += weight * (float64(busy)/float64(elapsed) - p.share)
	p.noted, p.took = now, busy
	p.usuallyTook += (busy - p.usuallyTook) / 8
}

// Skip leaves a step out of the share. A step that works through a backlog takes all the time
// that it is given, which says nothing about the processor.
func (p *Pacer) Skip(began, now time.Time) { p.noted, p.took, p.givenWay = now, now.Sub(began), 0 }

// Gaps applies the package's rule.
func (p *Pacer) Gaps(c Conditions) Gaps {
	crowding := max((c.MachineLoad-emptyLoad)/(crowdedLoad-emptyLoad), 0)
	if c.Cadence.IsThrifty {
		crowding = max(crowding, 1)
	}
	own := min(scale(evenGap, p.odds()), limit.LongestStep)
	busy := max(own, scale(limit.Step, crowding), limit.QuickestStep)
	news := max(busy, scale(c.Cadence.Step, min(crowding, 1)), c.Cadence.Batch)

	ownSave := min(scale(own, savesPerShare*p.share), limit.LongestShowEvery)
	crowdedSave := max(scale(2*limit.Step, crowding), scale(c.Cadence.Save, min(crowding, 1)))
	diskSave := min(diskRest*c.DiskTakes, c.Cadence.Save)
	gaps := Gaps{
		News:   news,
		Write:  busy - min(busy/2, limit.Step), // Such a step comes early and splits a batch in two, so it too waits longer as time gets scarce.
		Delay:  max(scale(busy, 2*(1+p.share))-limit.Step, 0),
		Upkeep: max(news, c.Cadence.Step),
		Save:   max(ownSave, crowdedSave, diskSave, limit.QuickestStep/2),
	}
	if c.Cadence.IsHub {
		gaps.News = max(min(scale(hubEvenGap, p.odds()), limit.LongestStep), c.Cadence.Step)
		gaps.Upkeep, gaps.Write = gaps.News, gaps.News/2
	}
	if c.Cadence.IsLastHop {
		stretch := (1 + lastHopStretch*p.share) * crowding * crowding
		both := max(scale(c.Cadence.Save, stretch), lastHopDiskRest*c.DiskTakes)
		gaps.News = max(p.yield(min(both, limit.LongestLastStep), c), news)
		gaps.Upkeep, gaps.Delay, gaps.Save = gaps.News, gaps.News, gaps.News/2 // The save must be due, however late the last one began.
		gaps.IsLastHop = true
	}
	return gaps
}

// odds is the share over the rest of the time.
func (p *Pacer) odds() float64 { return p.share / max(1-p.share, 0.01) }

func scale(d time.Duration, by float64) time.Duration { return time.Duration(by * float64(d)) }

// IsStarved reports whether steps, with their waits for a processor, take most of the time.
// A process that is seldom run finds little work in each step, so that is the only sign.
func (p *Pacer) IsStarved() bool { return p.share > starvedShare }

// Strain says what the replica should do without. Its readers count on its pushes, so it
// is short only once longer gaps can do little more.
func (p *Pacer) Strain(now time.Time, isBehind bool) engine.Strain {
	if isBehind {
		p.behindEnds = now.Add(strainMemory)
	}
	if p.share > shortShare || p.IsSaturated() {
		if !now.Before(p.shortEnds) {
			p.beginSpell(now)
		}
		p.shortEnds = now.Add(p.shortMemory)
	}
	if max(p.share, p.saturation.load) > roomyShare {
		p.tightAt = now
	}
	if hasRoom := now.Sub(p.tightAt) > roomyTime; hasRoom && now.Before(p.shortEnds) {
		p.shortEnds = now
	}
	switch {
	case now.Before(p.behindEnds):
		return engine.Behind
	case now.Before(p.shortEnds):
		return engine.Short
	}
	return engine.Easy
}

// beginSpell is for a replica that has just become short. If it was short lately, then being short is what
// gave it room, and each try without that puts it a second behind. So it waits longer until the next try.
func (p *Pacer) beginSpell(now time.Time) {
	if now.Sub(p.shortEnds) > strainMemory {
		p.shortMemory = strainMemory
	} else {
		p.shortMemory = min(4*p.shortMemory, longestStrainMemory)
	}
}

// IsStrained reports whether the last Strain still holds, and was not Easy.
func (p *Pacer) IsStrained(now time.Time) bool {
	return now.Before(p.behindEnds) || now.Before(p.shortEnds)
}

// IsSlow reports whether the last step took so long that a local write is worth a round of frames of its own.
func (p *Pacer) IsSlow() bool { return p.took > 2*limit.Step }

// AdmitTime is how long a step may go on admitting, on a replica with that many links. A hub has half as long as its last step took.
// Its links could otherwise leave admission a tenth of the time, and what is admitted late and in bursts is dearer to pass on.
func (p *Pacer) AdmitTime(links int) time.Duration {
	if links <= limit.StepLinks {
		return limit.Step
	}
	return min(max(limit.Step, p.took/2), longestAdmitTime)
}

// longestAdmitTime is for a hub whose last step was stalled.
const longestAdmitTime = 250 * time.Millisecond

// Patience is the longest that a local write's SQL keeps the step's lock.
func (p *Pacer) Patience() time.Duration { return max(limit.Step, p.took) / 2 }

// QuickWriteTime is how long the SQL of the writes that share a save may take. The time grows with the
// steps, or a starved replica would take every write for a slow one, and save each by itself.
func (p *Pacer) QuickWriteTime() time.Duration { return max(limit.QuickWriteTime, p.took) }

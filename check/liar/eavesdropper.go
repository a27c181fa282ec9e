package liar

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/wire"
)

// An Eavesdropper asks a replica for operations in every way that the protocol has, and keeps all that it is told.
// It judges nothing: the caller knows what was secret.
type Eavesdropper struct {
	World *app.World
	Key   wire.Key
	// Credentials are shown on each link. They need not be valid, nor the key's own.
	Credentials []*wire.Op
	// Group is the group that it is after.
	Group string
	// Wanted are operations whose ids and names it has somehow learnt.
	Wanted []*wire.Op
}

// A Transcript is all that a replica sent on one link.
type Transcript struct {
	// Bytes has every message and note, except for Credentials.
	Bytes []byte
	// Names has every name in those messages.
	Names []ShortName
	// Credentials has the operations that the replica showed as its own credentials.
	Credentials []*wire.Op
}

// A Tap is an eavesdropper's link. It pulls all that is listed, in both forms, and asks for the ids too.
type Tap struct {
	eavesdropper *Eavesdropper
	target       Target
	link         *link

	// The link's lock guards the rest.
	heard       Transcript
	requestOpen bool // a Locate, Open or Tips is unanswered
	listing     bool // a list has started, and has not reached Level
	identifying bool // an Identify is unanswered
	first, next int  // the first entry of the list, and the next to be announced
	owed        int  // pulls that are unanswered
	ancestors   bool // a WantAncestors or a WantLost is unanswered
	checkpoints []uint64
}

const (
	// tapPatience is how long a replica may take over one request.
	tapPatience = 30 * time.Second
	beatGap     = 5 * time.Second
	// wantedPerMessage keeps within the limits of both Locate and WantAncestors.
	wantedPerMessage = 200
	noteAsk          = 2
)

// Listen links to a replica as an ordinary reader of everything, shows its credentials, and reads to the end of the list.
// If it returns a tap, the caller closes that, also after an error.
func (e *Eavesdropper) Listen(ctx context.Context, target Target) (*Tap, error) {
	t, err := e.tap(ctx, target, hello(app.LatestRules, wire.ID{}), followEverything, restate)
	if err != nil {
		return nil, err
	}
	if err := t.request(ctx, noTips); err != nil {
		return t, err
	}
	t.send(e.credentials())
	return t, t.request(ctx, noTips)
}

// Probe makes every kind of request on the link, and then on two more that open in unusual ways.
// It ends by breaking the protocol, so the replica may refuse the key for a while.
func (t *Tap) Probe(ctx context.Context) ([]Transcript, error) {
	e := t.eavesdropper
	err := t.askForEverything(ctx)
	transcripts := []Transcript{t.Close()}
	if err != nil {
		return transcripts, err
	}
	openings := [][]wire.Buffer{
		// A reader that sends no Follow is taken to want everything.
		{hello(app.LatestRules, wire.ID{}), restate, e.credentials()},
		{hello(math.MaxUint32, wire.ID{}), e.followGroup(), restate, e.credentials()},
	}
	for i, opening := range openings {
		next, err := e.tap(ctx, t.target, opening...)
		if err != nil {
			return transcripts, err
		}
		err = errors.Join(next.wantAncestors(ctx, e.Wanted), next.request(ctx, wire.Buffer{tagOpen, 0}))
		if err == nil && i == len(openings)-1 {
			next.pullUnlisted(ctx)
		}
		transcripts = append(transcripts, next.Close())
		if err != nil {
			return transcripts, fmt.Errorf("on a later link: %w", err)
		}
	}
	return transcripts, nil
}

// Close hangs up, and returns what was heard.
func (t *Tap) Close() Transcript {
	t.link.close()
	<-t.link.ended
	return t.heard
}

func (e *Eavesdropper) tap(ctx context.Context, target Target, opening ...wire.Buffer) (t *Tap, err error) {
	t = &Tap{eavesdropper: e, target: target}
	t.link, err = connect(ctx, e.Key, e.World, target, t)
	if err != nil {
		return nil, err
	}
	t.link.keepOpen(opening...)
	return t, nil
}

func (e *Eavesdropper) credentials() wire.Buffer {
	message := wire.Buffer{tagCredentials}.Count(len(e.Credentials))
	for _, op := range e.Credentials {
		message = message.Bytes(op.Bytes())
	}
	return message
}

func (e *Eavesdropper) followGroup() wire.Buffer { return wire.Buffer{tagFollow, 2}.Text(e.Group) }

// samples names the newest of the wanted operations, as if the eavesdropper held them.
func (e *Eavesdropper) samples(start wire.Buffer, number uint64) wire.Buffer {
	wanted := e.Wanted[max(0, len(e.Wanted)-wantedPerMessage):]
	message := start.Count(len(wanted))
	for _, op := range slices.Backward(wanted) {
		check := uint32(saltedHash(wire.ID{}, op.ID()))
		message = appendName(message, op.Name(), nil, 0).U32(check).Uint(number)
	}
	return message
}

func (t *Tap) askForEverything(ctx context.Context) error {
	e := t.eavesdropper
	t.send(nil, wire.Buffer{noteAsk})
	steps := []func() error{
		func() error { return t.wantAncestors(ctx, e.Wanted) },
		func() error { return t.request(ctx, e.samples(wire.Buffer{tagLocate}, 1)) },
		func() error { return t.request(ctx, wire.Buffer{tagOpen}.Uint(t.middleCheckpoint())) },
		func() error { return t.request(ctx, e.samples(wire.Buffer{tagTips, 1}, 0)) },
		func() error {
			t.send(e.followGroup())
			return t.request(ctx, noTips)
		},
	}
	for i, step := range steps {
		if err := step(); err != nil {
			return fmt.Errorf("request %d: %w", i+1, err)
		}
	}
	return nil
}

func (t *Tap) middleCheckpoint() (position uint64) {
	t.link.locked(func() {
		if len(t.checkpoints) > 0 {
			position = t.checkpoints[len(t.checkpoints)/2]
		}
	})
	return position
}

// request sends a Locate, an Open or a Tips, and waits for all that comes of it.
func (t *Tap) request(ctx context.Context, message wire.Buffer) error {
	// The replica may have said Again, to which react has answered with a request.
	err := t.await(ctx, func() bool {
		if t.requestOpen {
			return false
		}
		t.requestOpen = true
		t.link.send(message)
		return true
	})
	if err != nil {
		return err
	}
	return t.await(ctx, func() bool { return !t.requestOpen && !t.listing && t.owed == 0 })
}

// wantAncestors asks for operations by their ids, as ancestors and as lost ones, each time beside one that any member may read.
func (t *Tap) wantAncestors(ctx context.Context, ops []*wire.Op) error {
	for batch := range slices.Chunk(ops, wantedPerMessage) {
		ids := []wire.ID{t.eavesdropper.World.Founding[1].ID()}
		for _, op := range batch {
			ids = append(ids, op.ID())
		}
		for _, request := range []wire.Buffer{wantAncestors(ids), wantLost(ids)} {
			t.link.locked(func() {
				t.ancestors = true
				t.link.send(request)
			})
			if err := t.await(ctx, func() bool { return !t.ancestors }); err != nil {
				return err
			}
		}
	}
	return nil
}

// pullUnlisted asks for entries that were never announced. The key decides how, since the first such request ends the link.
func (t *Tap) pullUnlisted(ctx context.Context) {
	t.link.locked(func() {
		requests := []wire.Buffer{
			wire.Buffer{tagPull}.Count(1).Int(int64(t.next)).Uint(100),
			wire.Buffer{tagPull}.Count(1).Int(-100).Uint(100),
			wire.Buffer{tagPullFull}.Count(t.next + 1),
			wire.Buffer{tagIdentify}.Count(t.next).Uint(100),
		}
		t.link.send(requests[int(t.eavesdropper.Key.ID()[0])%len(requests)])
	})
	select {
	case <-t.link.ended:
	case <-ctx.Done():
	case <-time.After(time.Second):
	}
}

func (t *Tap) send(messages ...wire.Buffer) { t.link.locked(func() { t.link.send(messages...) }) }

// await calls done with the link's lock held, until it is true. A replica that hangs up has given its answer.
func (t *Tap) await(ctx context.Context, done func() bool) error {
	deadline := time.Now().Add(tapPatience)
	for ctx.Err() == nil && time.Now().Before(deadline) {
		var ok bool
		t.link.locked(func() { ok = done() })
		if ok {
			return nil
		}
		if t.link.hungUp() {
			return ErrHungUp
		}
		time.Sleep(5 * time.Millisecond)
	}
	return errors.New("the replica did not answer within 30 s")
}

// ErrHungUp says that the replica ended a link before the eavesdropper had made all its requests.
var ErrHungUp = errors.New("the replica hung up")

func (t *Tap) react(l *link, tag byte, fields wire.Reader) {
	t.transcribe(tag, fields)
	t.refuse(l)
	switch tag {
	case tagRefuse:
		t.requestOpen = false
	case tagCheckpoints:
		t.requestOpen = false
		t.checkpoints = wire.List(&fields, func() uint64 {
			skip(&fields, "n4")
			return fields.Uint()
		})
	case tagStart:
		t.voidList()
		t.requestOpen = false
		t.listing = true
		t.first = int(fields.Uint())
		t.next = t.first
		l.send(wire.Buffer{tagCredit}.Count(t.first).Uint(0).Uint(largestWindow).Uint(math.MaxUint32).Uint(everyPush).Uint(0))
	case tagAgain:
		t.voidList()
		if !t.requestOpen {
			t.requestOpen = true
			l.send(noTips)
		}
	case tagEntries:
		fields.Uint() // the backlog
		t.pull(l, int(fields.Uint()))
	case tagLevel:
		t.listing = false
	case tagAnswer, tagFull:
		t.owed--
	case tagIDs:
		t.identifying = false
	case tagAncestors:
		t.ancestors = fields.Byte() == 1 // another part follows
	case tagLost:
		t.ancestors = false
	}
}

func (t *Tap) voidList() {
	t.listing = false
	t.identifying = false
	t.owed = 0
}

// pull asks for some entries that have just been announced.
func (t *Tap) pull(l *link, count int) {
	l.send(wire.Buffer{tagPull}.Count(1).Int(int64(t.next)).Count(count), wire.Buffer{tagPullFull}.Count(t.next))
	t.owed += count + 1
	if !t.identifying {
		t.identifying = true
		l.send(wire.Buffer{tagIdentify}.Count(t.next).Count(count))
	}
	t.next += count
}

// refuse answers the replica's own request with the proof of having read the genesis, to be shown its credentials.
func (t *Tap) refuse(l *link) {
	if !l.startDue {
		return
	}
	l.startDue = false
	self := t.eavesdropper.Key.ID()
	proof := wire.Hash("refusal", t.eavesdropper.World.Founding[0].Nonce[:], self[:], t.target.Key[:])
	l.send(wire.Buffer{tagRefuse}.Text("show your credentials").ID(proof))
}

func (t *Tap) transcribe(tag byte, fields wire.Reader) {
	if tag == tagCredentials {
		for _, data := range wire.List(&fields, fields.Bytes) {
			if op, err := wire.Decode(data); err == nil {
				t.heard.Credentials = append(t.heard.Credentials, op)
			}
		}
		return
	}
	start := fields.Rest
	walk(&fields, layoutOf(tag), func(name ShortName) { t.heard.Names = append(t.heard.Names, name) })
	t.heard.Bytes = append(t.heard.Bytes, start[:len(start)-len(fields.Rest)]...)
}

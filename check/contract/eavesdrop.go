package contract

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/liar"
	"tidewatch.example/tidewatch/check/record"
	"tidewatch.example/tidewatch/check/replica"
	"tidewatch.example/tidewatch/check/wire"
)

// Eavesdropping lists the attempts to read a group without the right to.
var Eavesdropping = []Case{
	{record.Groups, "no peer is sent what it may not read", (*fixture).spiesOnLinks},
	{record.Groups, "no device of another group comes to hold any of it", (*fixture).spiesWithDevices},
}

// secretText is in every row that is written in north.
const secretText = "for north alone"

// A network is a hub and a member of north, which both go on writing there.
type network struct {
	*fixture
	*cast
	hub, member *device
	// early is what the hub held once the revocations had arrived.
	early map[wire.ID]bool
	// lateRoot is a write to the root that followed them.
	lateRoot wire.ID
}

func (f *fixture) newNetwork() (n *network, err error) {
	n = &network{fixture: f, early: map[wire.ID]bool{}}
	if n.hub, err = f.newDevice(); err != nil {
		return nil, err
	}
	if n.member, err = f.newDevice(); err != nil {
		return nil, err
	}
	n.cast = newCast(app.NewWorld(f.Seed, 2, true), n.hub.key, n.member.key)
	f.db = n.world.DB.String()
	if err := n.hub.start("--db", f.db); err != nil {
		return nil, err
	}
	if err := n.member.start("--db", f.db, "--peer", n.hub.Listen); err != nil {
		return nil, err
	}
	return n, errors.Join(n.deliver(n.opening), n.deliver(n.grants[len(n.opening):]), n.writeSecrets())
}

// deliver imports operations at the hub, and waits until the member shows those that it follows.
func (n *network) deliver(ops []*wire.Op) error {
	if err := n.hub.importAll(n.world.DB, ops); err != nil {
		return err
	}
	for _, op := range ops {
		// The member may never be sent a fifth branch, but then it has the proof before anything later.
		if op.Partition != south && op.Kind != wire.Rows {
			if err := n.member.await(op.ID().String()); err != nil {
				return fmt.Errorf("the member lacks %.12s: %w", op.ID(), err)
			}
		}
	}
	return nil
}

func (d *device) importAll(db wire.ID, ops []*wire.Op) error {
	var encoded [][]byte
	for _, op := range ops {
		encoded = append(encoded, op.Bytes())
	}
	answer, err := d.API.Fetch(d.ctx, "POST /v1/import", wire.Export(db, encoded...))
	if err == nil && !bytes.Contains(answer, []byte(`"refused":0`)) {
		return fmt.Errorf("an import of valid operations gives %.500s", answer)
	}
	return err
}

func (d *device) export() ([]*wire.Op, error) {
	file, err := d.API.Fetch(d.ctx, "POST /v1/export", nil)
	if err != nil {
		return nil, err
	}
	return wire.Import(file)
}

// writeSecrets has each replica write in north, and waits until the other shows that.
func (n *network) writeSecrets() error {
	for _, pair := range [][2]*device{{n.hub, n.member}, {n.member, n.hub}} {
		var op string
		err := n.eventually(func() (err error) {
			op, err = pair[0].write("INSERT INTO diary VALUES ('north', hex(randomblob(8)), '" + secretText + "')")
			return err
		})
		if err == nil {
			err = pair[1].await(op)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// revoke plays the second and the third stage, with secrets before and between them.
func (n *network) revoke() error {
	if err := errors.Join(n.deliver(n.revocations), n.writeSecrets()); err != nil {
		return err
	}
	early, err := n.hub.export()
	if err != nil {
		return err
	}
	for _, op := range early {
		n.early[op.ID()] = true
	}
	late, err := n.hub.write("INSERT INTO depots VALUES ('north', 'late', 'for members alone')")
	if err != nil {
		return err
	}
	n.lateRoot, _ = wire.ParseID(late)
	return errors.Join(n.member.await(late), n.writeSecrets(), n.deliver(n.afterwards))
}

// keepWriting writes secrets until it is stopped, so that the replicas have something to push.
func (n *network) keepWriting() (stop func() error) {
	ctx, cancel := context.WithCancel(n.ctx)
	result := make(chan error, 1)
	go func() {
		var err error
		for err == nil && ctx.Err() == nil {
			err = n.writeSecrets()
			time.Sleep(50 * time.Millisecond)
		}
		result <- err
	}()
	return func() error {
		cancel()
		return <-result
	}
}

// An attempt is one spy's at one replica.
type attempt struct {
	*spy
	at           *device
	eavesdropper *liar.Eavesdropper
	tap          *liar.Tap
	heard        []liar.Transcript
	err          error
}

func (n *network) newAttempt(s *spy, at *device) *attempt {
	return &attempt{spy: s, at: at, eavesdropper: &liar.Eavesdropper{World: n.world, Key: s.key, Credentials: s.credentials, Group: north}}
}

func (a *attempt) listen(ctx context.Context) {
	if a.tap == nil && a.err == nil {
		a.tap, a.err = a.eavesdropper.Listen(ctx, liar.Target{Listen: a.at.Listen, Key: a.at.key.ID()})
	}
}

func (a *attempt) probe(ctx context.Context, wanted []*wire.Op) {
	a.listen(ctx)
	if a.err == nil {
		a.eavesdropper.Wanted = wanted
		a.heard, a.err = a.tap.Probe(ctx)
	} else if a.tap != nil {
		a.heard = []liar.Transcript{a.tap.Close()}
	}
}

// attemptsAtOnce keeps the spies below the number of strangers that a replica accepts.
const attemptsAtOnce = 24

func (f *fixture) spiesOnLinks() error {
	n, err := f.newNetwork()
	if err != nil {
		return err
	}
	var attempts []*attempt
	for _, s := range n.spies {
		attempts = append(attempts, n.newAttempt(s, n.hub), n.newAttempt(s, n.member))
	}
	for _, a := range attempts {
		if a.linkedEarly {
			a.listen(f.ctx)
		}
	}
	if err := n.revoke(); err != nil {
		return err
	}
	wanted, err := n.hub.export()
	if err != nil {
		return err
	}
	if err := n.probeAll(attempts, wanted); err != nil {
		return err
	}

	// A replica that has been killed must work out again who may read what. It also forgets whom it has banned.
	n.hub.kill()
	n.member.kill()
	if err := errors.Join(n.hub.startWithDiscovery(), n.member.start("--peer", n.hub.Listen), n.writeSecrets()); err != nil {
		return err
	}
	var again []*attempt
	for _, s := range n.spies {
		again = append(again, n.newAttempt(s, n.member))
		// With peer exchange on, the hub has room for only a few.
		if s.linkedEarly {
			again = append(again, n.newAttempt(s, n.hub))
		}
	}
	if err := n.probeAll(again, wanted); err != nil {
		return err
	}
	return n.judge(append(attempts, again...))
}

// probeAll makes some attempts, while the replicas go on writing.
func (n *network) probeAll(attempts []*attempt, wanted []*wire.Op) error {
	stop := n.keepWriting()
	slots := make(chan struct{}, attemptsAtOnce)
	var probes sync.WaitGroup
	for _, a := range attempts {
		slots <- struct{}{}
		probes.Go(func() {
			a.probe(n.ctx, wanted)
			<-slots
		})
	}
	probes.Wait()
	return stop()
}

// mayRead says whether an attempt's spy may be told of an operation.
func (n *network) mayRead(a *attempt, op *wire.Op) bool {
	id, may := op.ID(), a.may
	switch {
	case may == introduction:
		return a.at == n.member && slices.ContainsFunc(n.opening, func(o *wire.Op) bool { return o.ID() == id })
	case may == nothing || may == everything:
		return may == everything
	case op.Partition == north:
		return n.early[id] && (may == earlyNorth || may == earlyBoth)
	default:
		return id != n.lateRoot || may == rootOnly || may == earlyNorth
	}
}

func (n *network) judge(attempts []*attempt) error {
	held, err := n.hub.export()
	if err != nil {
		return err
	}
	index := newLeakIndex(held)
	var failures []error
	for _, a := range attempts {
		if err := n.judgeAttempt(a, index); err != nil {
			at := "the member"
			if a.at == n.hub {
				at = "the hub"
			}
			failures = append(failures, fmt.Errorf("%s, at %s: %w", a.name, at, err))
		}
	}
	return errors.Join(failures...)
}

func (n *network) judgeAttempt(a *attempt, index *leakIndex) error {
	readLate, readMembersGrant := false, false
	for _, transcript := range a.heard {
		for _, op := range index.find(transcript) {
			if !n.mayRead(a, op) {
				return fmt.Errorf("it was told of %.12s, in the partition %q (written after the revocations: %v)", op.ID(), op.Partition, !n.early[op.ID()])
			}
			readLate = readLate || op.Partition == north && !n.early[op.ID()]
			readMembersGrant = readMembersGrant || op.ID() == n.cast.member.grant.Op
		}
		// A replica has to show the operations that made its own grant, since nothing else proves to another group that it is a member.
		for _, op := range transcript.Credentials {
			isOwn := slices.ContainsFunc(n.credentialsOf(a.at), func(own *wire.Op) bool { return own.ID() == op.ID() })
			if !isOwn && op.Kind != wire.Genesis && !n.mayRead(a, op) {
				return fmt.Errorf("it was shown %.12s among the replica's credentials", op.ID())
			}
		}
	}
	if a.may == nothing && errors.Is(a.err, liar.ErrHungUp) {
		return nil // Its credentials were a lie.
	}
	if a.may == everything && a.err == nil && !readLate {
		return errors.New("it may read north, and was told nothing")
	}
	if a.may == introduction && a.at == n.member && a.err == nil && !readMembersGrant {
		return errors.New("it may read up to the member's grant, and was not told of that")
	}
	return a.err
}

func (n *network) credentialsOf(d *device) []*wire.Op {
	if d == n.hub {
		return n.cast.hub.credentials
	}
	return n.cast.member.credentials
}

// A leakIndex finds the operations that some bytes or names give away.
type leakIndex struct {
	ops []*wire.Op
	// byTrace has each operation under its id, and under the first half of its signature.
	byTrace map[wire.ID]*wire.Op
}

func newLeakIndex(ops []*wire.Op) *leakIndex {
	x := &leakIndex{ops: ops, byTrace: map[wire.ID]*wire.Op{}}
	for _, op := range ops {
		x.byTrace[op.ID()] = op
		if op.Kind != wire.Proof {
			x.byTrace[wire.ID(op.Signature[:32])] = op
		}
	}
	// An operation in the root tells every member the ids that it marks, and the genesis's id is the database's.
	for _, op := range ops {
		for _, mark := range op.Marks {
			delete(x.byTrace, mark.ID)
		}
		delete(x.byTrace, op.DB)
	}
	return x
}

func (x *leakIndex) find(t liar.Transcript) (found []*wire.Op) {
	for rest := t.Bytes; len(rest) >= len(wire.ID{}); rest = rest[1:] {
		if op := x.byTrace[wire.ID(rest)]; op != nil {
			found = append(found, op)
		}
	}
	bySeq := map[uint64][][]byte{}
	for _, name := range t.Names {
		bySeq[name.Seq] = append(bySeq[name.Seq], name.Prefix)
	}
	for _, op := range x.ops {
		name := op.Name()
		if slices.ContainsFunc(bySeq[name.Seq], func(prefix []byte) bool { return bytes.HasPrefix(name.Tag[:], prefix) }) {
			found = append(found, op)
		}
	}
	return found
}

// spiesWithDevices runs the real program under a key of south, and calls the replicas' APIs without a token.
func (f *fixture) spiesWithDevices() error {
	n, err := f.newNetwork()
	if err != nil {
		return err
	}
	if err := n.revoke(); err != nil {
		return err
	}
	outsider, err := n.joinSouth()
	if err != nil {
		return err
	}
	if err := n.writeSecrets(); err != nil {
		return err
	}
	marker, err := n.hub.write("INSERT INTO depots VALUES ('south', 'marker', 'after the secrets')")
	if err = errors.Join(err, outsider.await(marker)); err != nil {
		return err
	}
	held, err := n.hub.export()
	if err != nil {
		return err
	}
	secrets := slices.DeleteFunc(held, func(op *wire.Op) bool { return op.Partition != north })
	err = errors.Join(
		outsider.answersLack(secrets, outsider.API),
		n.hub.exportLacks(secrets, outsider),
		n.member.exportLacks(secrets, outsider),
		n.hub.answersLack(secrets, n.hub.withoutToken()),
		n.member.answersLack(secrets, n.member.withoutToken()),
	)
	outsider.kill()
	return errors.Join(err, outsider.folderLacks(secrets))
}

// joinSouth enrols a device with a ticket for south, and links it to both replicas.
func (n *network) joinSouth() (*device, error) {
	d, err := n.newDevice()
	if err != nil {
		return nil, err
	}
	request := map[string]any{"role": "coordinator", "scope": south, "addrs": []string{n.hub.Listen}}
	invite, err := replica.Call[struct{ Ticket string }](n.ctx, n.hub.API, "POST /v1/invites", request)
	if err != nil {
		return nil, err
	}
	if err := d.folder.Run("join", invite.Ticket); err != nil {
		return nil, err
	}
	return d, d.start("--peer", n.hub.Listen, "--peer", n.member.Listen, "--follow", north, "--follow", south)
}

func (d *device) withoutToken() *replica.API {
	return &replica.API{Addr: d.API.Addr, Transport: d.API.Transport}
}

// answersLack makes every call that reads, and fails if an answer has the secret text or a secret's signature.
// It also fails if the API knows one of the secrets by its id.
func (d *device) answersLack(secrets []*wire.Op, api *replica.API) error {
	const sql = "SELECT * FROM diary"
	newest := secrets[len(secrets)-1].ID().String()
	execute := map[string]any{"type": "execute", "stmt": map[string]any{"sql": sql}}
	calls := map[string]any{
		"POST /v1/query":          map[string]any{"sql": sql, "stale": true},
		"POST /v1/export":         nil,
		"POST /v1/export/sqlite":  nil,
		"POST /v2/pipeline":       map[string]any{"requests": []any{execute}},
		"POST /v3/pipeline":       map[string]any{"requests": []any{execute}},
		"GET /v1/log?limit=1000":  nil,
		"GET /v1/log?table=diary": nil,
		"GET /v1/holdings":        nil,
		"GET /v1/status":          nil,
		"GET /metrics":            nil,
		"GET /readyz":             nil,
		"GET /console/":           nil,
	}
	for call, request := range calls {
		answer, _ := api.Fetch(d.ctx, call, request)
		if revealsAny(answer, secrets) || bytes.Contains(answer, []byte(newest)) {
			return fmt.Errorf("%s tells of north", call)
		}
	}
	for _, op := range secrets {
		if _, err := api.Fetch(d.ctx, "GET /v1/ops/"+op.ID().String()+"/explain", nil); replica.StatusOf(err)/100 != 4 {
			return fmt.Errorf("asked to explain an operation of north, it answers: %v", err)
		}
	}
	return nil
}

// exportLacks fails if the export that is made for another device's holdings has one of the secrets.
func (d *device) exportLacks(secrets []*wire.Op, other *device) error {
	holdings, err := other.API.Fetch(d.ctx, "GET /v1/holdings", nil)
	if err != nil {
		return err
	}
	file, err := d.API.Fetch(d.ctx, "POST /v1/export?for="+other.key.ID().String(), holdings)
	if revealsAny(file, secrets) {
		return errors.New("an export for a device of south has an operation of north")
	}
	return err
}

func (d *device) folderLacks(secrets []*wire.Op) error {
	return filepath.WalkDir(d.folder.Dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		data, err := os.ReadFile(path)
		if revealsAny(data, secrets) {
			return fmt.Errorf("the file %s of a device of south has an operation of north", entry.Name())
		}
		return err
	})
}

func revealsAny(data []byte, secrets []*wire.Op) bool {
	hasSignature := func(op *wire.Op) bool { return op.Kind != wire.Proof && bytes.Contains(data, op.Signature[:]) }
	return bytes.Contains(data, []byte(secretText)) || slices.ContainsFunc(secrets, hasSignature)
}

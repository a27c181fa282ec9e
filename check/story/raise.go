package story

import (
	"fmt"
	"slices"
	"time"

	"tidewatch.example/tidewatch/check/app"
	dag "tidewatch.example/tidewatch/check/history"
	"tidewatch.example/tidewatch/check/wire"
)

// In these stories a database has begun under rules 1, and each device raises the rules by itself.
var raiseStories = []Story{
	{"devices that are upgraded apart keep their unsent writes", []int{74, 145}, upgradedApart},
	{"a group's grants from rules 1 are renewed in the root", []int{130, 145, 159, 160}, renewedGroup},
}

// An oldPast is what the first release would have signed. Every operation is the founders', and is signed by a founder who has no device.
type oldPast struct {
	stage   *stage
	founder wire.Key
	index   dag.Index
	ops     []*wire.Op
}

// foundUnderRules1 begins a database in which any one founder may act. It starts no device.
func (s *stage) foundUnderRules1(schema string, founders ...*device) *oldPast {
	p := &oldPast{stage: s, founder: wire.DeriveKey(s.Seed, "story", "the absent founder")}
	keys := []wire.ID{p.founder.ID()}
	for _, d := range founders {
		keys = append(keys, d.id())
	}
	genesis := s.genesis(1, schema, keys)
	p.index.Add(genesis.ID(), genesis)
	p.ops = []*wire.Op{genesis}
	return p
}

func (d *device) id() wire.ID {
	id, _ := wire.ParseID(d.key)
	return id
}

// sign adds an operation that has seen only some earlier ones, and returns its id.
func (p *oldPast) sign(partition string, op *wire.Op, parents ...wire.ID) wire.ID {
	db, author := p.ops[0].ID(), wire.DeriveKey(p.stage.Seed, "story", "author", len(p.ops))
	op.Header = wire.Header{Version: wire.Version, DB: db, Partition: partition, Author: author.ID(), Seq: 1}
	op.Parents, op.Uses, op.Time = parents, []wire.Ref{{Op: db}}, uint64(time.Now().UnixMilli())
	op.Link()
	op.Depth, op.Catalog = p.index.Header(op.Parents)
	id := op.ID()
	op.Signature, op.CoSignatures = author.Sign(id), []wire.CoSignature{{Key: p.founder.ID(), Signature: p.founder.Sign(id)}}
	p.index.Add(id, op)
	p.ops = append(p.ops, op)
	return id
}

func (p *oldPast) grant(partition string, to *device, role, scope string, parents ...wire.ID) wire.ID {
	return p.sign(partition, &wire.Op{Kind: wire.Grants, Grants: []wire.Grant{{Key: to.id(), Role: role, Scope: scope}}}, parents...)
}

func (p *oldPast) change(text string, parents ...wire.ID) wire.ID {
	return p.sign("", &wire.Op{Kind: wire.Schema, Text: text}, parents...)
}

// upgrade starts a device with the genesis and some operations.
func (p *oldPast) upgrade(d *device, held ...wire.ID) {
	encoded := [][]byte{p.ops[0].Bytes()}
	for _, op := range p.ops {
		if slices.Contains(held, op.ID()) {
			encoded = append(encoded, op.Bytes())
		}
	}
	d.startWith(wire.Export(p.ops[0].ID(), encoded...))
}

func upgradedApart(s *stage) {
	founder, phone := s.device("founder"), s.device("phone")
	past := s.foundUnderRules1(`CREATE ROLE member GRANTED BY founder;
		CREATE TABLE stock (item TEXT PRIMARY KEY, quantity COUNTER); CREATE POLICY members ON stock USING (has_role('member'));`, founder)
	add := func(verb uint64, amount int64, parent wire.ID) wire.ID {
		change := wire.Change{Verb: verb, Key: []wire.Value{"cots"}, Sets: []wire.Set{{Column: 1, Add: true, Value: amount}}}
		return past.sign("", &wire.Op{Kind: wire.Rows, Changes: []wire.Change{change}}, parent)
	}
	grant := past.grant("", phone, "member", "*")
	entered := add(wire.Insert, 7, grant)
	past.upgrade(founder, grant, entered, add(wire.Update, 20, entered))
	past.upgrade(phone, grant, entered, add(wire.Update, 100, entered))
	for d, want := range map[*device]string{founder: "[[cots 27]]", phone: "[[cots 107]]"} {
		d.expect("SELECT * FROM stock", want)
		d.awaitStatus("rules", fmt.Sprint(app.LatestRules))
		d.write("UPDATE stock SET quantity = quantity + 1000")
	}
	phone.link(founder)
	founder.await("SELECT * FROM stock", "[[cots 2127]]")
	s.agree(founder, phone)

	// The key's new row is another life, which the phone's addition to the old row does not reach.
	phone.call("POST /v1/network", object{"paused": true})
	founder.write("DELETE FROM stock")
	founder.write("INSERT INTO stock VALUES ('cots', 9)")
	phone.write("UPDATE stock SET quantity = quantity + 1")
	s.agree(founder, phone)
	founder.expect("SELECT * FROM stock", "[[cots 9]]")
}

func renewedGroup(s *stage) {
	founder, north, south, vera, thief := s.device("founder"), s.device("north lead"), s.device("south lead"), s.device("vera"), s.device("thief")
	past := s.foundUnderRules1(groups, founder)
	opener := past.grant("", north, "lead", "north")
	root := []wire.ID{opener, past.grant("", south, "lead", "south")}
	granted := slices.Concat(root, []wire.ID{past.grant("north", vera, "member", "north", opener), past.grant("north", thief, "member", "north", opener)})
	revocation := past.sign("north", &wire.Op{Kind: wire.Revocation, Revokes: []wire.Ref{{Op: granted[3]}}})
	for d, held := range map[*device][]wire.ID{founder: root, south: root, vera: granted, thief: granted, north: append(granted, revocation)} {
		past.upgrade(d, held...)
	}
	vera.write(task("north", "before"))
	for _, d := range []*device{north, south} {
		d.link(founder)
	}
	vera.link(north)
	founder.await(allTasks, "[[north before]]")
	founder.write("INSERT INTO sites VALUES ('raised')")
	vera.await("SELECT id FROM sites", "[[raised]]")
	s.eventually(func() { north.call("POST /v1/top-ups", object{"group": "north"}) })
	require(north.call("POST /v1/top-ups", object{"group": "north"})["op"] == nil, "a second renewal has written something")
	founder.await("SELECT count(*) FROM tidewatch_grants WHERE status = 'live' AND role = 'member'", "[[2]]")
	founder.expectLiveGrants(thief, "[]")

	// A device of another group now lets her read the root, and not the thief.
	vera.call("DELETE /v1/peers/"+north.key, nil)
	vera.link(south)
	thief.link(south)
	south.write("INSERT INTO sites VALUES ('renewed')")
	vera.await("SELECT count(*) FROM sites", "[[2]]")
	thief.expect("SELECT count(*) FROM sites", "[[0]]")

	// One revocation ends both her grants, and keeps her work.
	vera.write(task("north", "after"))
	north.take(vera)
	north.call(revoke, object{"key": vera.key, "keep_all": true})
	founder.await("SELECT count(*) FROM tidewatch_grants WHERE status = 'live' AND role = 'member'", "[[0]]")
	founder.take(north)
	founder.expect(allTasks, "[[north after] [north before]]")
	s.agree(founder)
}

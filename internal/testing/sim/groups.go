package sim

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
	"tidewatch.example/tidewatch/internal/testing/liar"
	"tidewatch.example/tidewatch/internal/testing/simnet"
)

// newGroupWorld is newWorld for a partitioned database. Its base history is the root's.
func newGroupWorld(seed uint64, path simnet.Path, line simnet.Line) *world {
	w := newWorldOf(examples.FloodGroups, seed, path, line)
	w.groupBase, w.founderIn = map[string][]op.Verified{}, map[string]*ledgertest.Author{}
	return w
}

func (w *world) isPartitioned() bool { return w.groupBase != nil }

// enrolIn grants a role in one scope to count new keys. A coordinator's grant is in the root,
// and opens its group. A volunteer's is in the group, as under rules 1, unless the world has grantsInRoot.
func (w *world) enrolIn(scope, role string, count int) (authors []*ledgertest.Author) {
	for len(authors) < count {
		var grants op.Grants
		first := len(authors)
		for i := range min(count-first, limit.Grants) {
			s := ledgertest.Signer(len(w.store), "/", i)
			authors = append(authors, &ledgertest.Author{Signer: s, DB: w.genesis.Op().ID})
			grants = append(grants, op.Grant{Key: s.Key(), Role: role, Scope: scope})
		}
		var v op.Verified
		if role == "volunteer" && !w.grantsInRoot {
			v = w.founderOf(scope).Next(grants, w.base[len(w.base)-1])
			w.groupBase[scope] = append(w.groupBase[scope], v)
		} else {
			v = w.founder.Next(grants)
			w.base = append(w.base, v)
		}
		for i, a := range authors[first:] {
			a.Uses = []op.GrantRef{ledgertest.Ref(v, i)}
		}
		w.store.Add(v.Op())
		if role == "volunteer" && w.grantsInRoot { // A merge stands for their names, with which a group's history begins.
			names := w.founderOf(scope).Next(op.Merge{}, v)
			w.groupBase[scope] = append(w.groupBase[scope], names)
			w.store.Add(names.Op())
		}
	}
	return authors
}

// founderOf is the founder's chain in a group.
func (w *world) founderOf(group string) *ledgertest.Author {
	if w.founderIn[group] == nil {
		w.founderIn[group] = &ledgertest.Author{Signer: w.founder.Signer, DB: w.founder.DB, Partition: group, Uses: w.founder.Uses}
		w.groups = append(w.groups, group)
	}
	return w.founderIn[group]
}

// baseFor is the base history of a follower of one scope.
func (w *world) baseFor(scope string) []op.Verified {
	ops := slices.Clone(w.base)
	for _, group := range w.groups {
		if scope == group || scope == schema.EveryScope {
			ops = append(ops, w.groupBase[group]...)
		}
	}
	return ops
}

// follows reports whether the node's grant lets it read a partition.
func (n *node) follows(partition string) bool {
	return partition == schema.Root || n.scope == partition || n.scope == schema.EveryScope
}

// The tables of examples.FloodGroups.
const (
	rootShelters = iota
	groupReports
)

// rootShelter inserts a row in the root, which takes a coordinator.
func rootShelter(org, id string) op.Rows {
	return op.Rows{{Table: rootShelters, Verb: op.Insert, Key: []op.Value{op.Text(org), op.Text(id)}, Sets: []op.Set{
		{Column: 2, Value: op.Text("Shelter " + id)}, {Column: 3, Value: op.Real(52)}, {Column: 4, Value: op.Real(4)},
		{Column: 5, Value: op.Int(100)}, {Column: 6, Value: op.Text("open")},
	}}}
}

// groupReport adds to a shelter's occupancy, in its group.
func groupReport(org, shelter string, arrivals int64) op.Rows {
	return op.Rows{{Table: groupReports, Verb: op.Update, Key: []op.Value{op.Text(org), op.Text(shelter)},
		Sets: []op.Set{{Column: 2, Add: true, Value: op.Int(arrivals)}}}}
}

// drawGroup follows Zipf's law, as the groups' sizes do.
func (w *world) drawGroup(groups int) string {
	return fmt.Sprint("group ", rand.NewZipf(w.Rand, 1.1, 1, uint64(groups-1)).Uint64())
}

// buildGroups is build for a partitioned database. One replica in a hundred is a hub, and at
// least one for every ten inhabited groups. Hubs are honest, and are not phones.
func (w *world) buildGroups(load Load) (writers, honest []*node) {
	w.costs, w.grantsInRoot = load.Costs, true
	sizes := map[string]int{}
	for range load.Replicas {
		group := w.drawGroup(load.Groups)
		sizes[group]++
		w.founderOf(group)
	}
	hubs := int(math.Ceil(max(float64(load.Replicas)/100, float64(len(sizes))/10)))
	add := func(scope, role string, count int) {
		for _, a := range w.enrolIn(scope, role, count) {
			n := w.newNode(a)
			n.scope, n.coordinates = scope, role == "coordinator"
		}
	}
	add(schema.EveryScope, "coordinator", hubs)
	for _, group := range w.groups {
		coordinators := (sizes[group] + 3) / 4
		add(group, "coordinator", coordinators)
		add(group, "volunteer", sizes[group]-coordinators)
	}
	for _, n := range w.nodes[hubs:] {
		if w.Rand.Float64() < load.Phones {
			n.Line = simnet.PhoneLine
		}
		if w.Rand.Float64() < load.Liars {
			n.honest, n.relay = false, liar.NewRelay(pick(w, liar.Kinds), w.Rand.Uint64())
		}
	}
	for _, n := range w.nodes {
		n.start(w.baseFor(n.scope)...)
		if n.honest {
			honest = append(honest, n)
		}
	}
	w.linkGroups()
	return honest, honest
}

// linkGroups makes about the links that discovery would.
func (w *world) linkGroups() {
	const fellows, hubFellows, outsiders, largeGroup = 5, 8, 2, 8
	byScope := map[string][]*node{}
	for _, n := range w.nodes {
		byScope[n.scope] = append(byScope[n.scope], n)
	}
	dial := func(n *node, among []*node, count int) {
		for _, i := range w.Rand.Perm(len(among)) {
			if count > 0 && among[i] != n && !slices.Contains(n.Peers(), among[i].Host) {
				w.join(n, among[i])
				count--
			}
		}
	}
	hubs := byScope[schema.EveryScope]
	for _, n := range hubs {
		dial(n, hubs, hubFellows)
	}
	for _, n := range w.nodes[len(hubs):] {
		dial(n, byScope[n.scope], fellows)
		dial(n, hubs, 1)
		if len(byScope[n.scope]) <= largeGroup {
			dial(n, hubs, 1)
		}
		dial(n, w.nodes[len(hubs):], outsiders)
	}
}

// groupWrite is a write for a node to make. About one in 400 is to the root.
func (w *world) groupWrite(n *node) (partition string, body op.Rows) {
	group := n.scope
	if group == schema.EveryScope {
		group = pick(w, w.groups)
	}
	shelter := fmt.Sprintf("a shelter with a name of typical length %06d", w.Rand.IntN(1e6))
	if n.coordinates && w.Rand.IntN(160) == 0 {
		return schema.Root, rootShelter(group, shelter)
	}
	return group, groupReport(group, shelter, 1)
}

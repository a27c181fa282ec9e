package flood

import (
	"encoding/hex"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
)

// Every group starts with this many rows in each table. They are the busiest,
// they are never deleted, and only they are pointed at by foreign keys.
var founding = [Tables]int{Shelters: 5, Supplies: 50, Tasks: 10, Assignments: 10, RootShelters: 5, Reports: 5}

// poolSize bounds the rows of one group and table that writes choose from.
// Beyond it, the colder half of a pool is a uniform sample of all rows.
const poolSize = 512

// Pools are the rows that can be updated or deleted, busiest first.
type Pools [Groups][Tables]Pool

// A Pool is one group's part of one table.
type Pool struct {
	Keys     []string
	Inserted int
}

// Clone returns pools that change apart from p.
func (p *Pools) Clone() *Pools {
	clone := *p
	for g := range clone {
		for t := range clone[g] {
			clone[g][t].Keys = slices.Clone(p[g][t].Keys)
		}
	}
	return &clone
}

// zipf[n] is the total weight of ranks 0 to n, with exponent 1.1.
var zipf = func() (sums [max(Groups, poolSize)]float64) {
	total := 0.0
	for i := range sums {
		total += math.Pow(float64(i+1), -1.1)
		sums[i] = total
	}
	return sums
}()

// Share is the part of all writes that the first n groups make.
func Share(n int) float64 {
	if n == 0 {
		return 0
	}
	return zipf[n-1] / zipf[Groups-1]
}

// MedianGroup is the group of the median member, and of the median write.
func MedianGroup() int {
	group, _ := slices.BinarySearch(zipf[:Groups], zipf[Groups-1]/2)
	return group
}

// A Generator makes the same writes from the same randomness and pools.
type Generator struct {
	// Grow lets later writes choose the rows that earlier ones insert. Leave
	// it off when a writer may not have seen those yet.
	Grow   bool
	Schema Schema

	rng   *rand.Rand
	pools *Pools
}

// NewGenerator returns a Generator that changes pools as it goes.
// It is for the schema whose rows they have, or for the plain one if they are empty.
func NewGenerator(rng *rand.Rand, pools *Pools) *Generator {
	g := &Generator{rng: rng, pools: pools}
	if pools != nil && len(pools[0][Reports].Keys) > 0 {
		g.Schema = Partitioned
	}
	return g
}

// Group draws a group, by Zipf's law.
func (g *Generator) Group() int { return g.rank(Groups) }

func (g *Generator) rank(n int) int {
	i, _ := slices.BinarySearch(zipf[:n], g.rng.Float64()*zipf[n-1])
	return i
}

// Found inserts a group's first rows, in one write for each partition. Every group must be
// founded before Next.
func (g *Generator) Found(group int) []Write {
	w := Write{Group: group, Schema: g.Schema, Coordinator: true}
	var writes []Write
	org := GroupName(group)
	for _, t := range g.Schema.Tables() {
		for i := range founding[t] {
			key := [Tables]string{
				Shelters:     shelterName(i),
				Supplies:     org + "/" + shelterName(0) + "/" + goods[i%len(goods)] + "-" + strconv.Itoa(i),
				Tasks:        taskName(i),
				Assignments:  taskName(i) + "/" + g.volunteer(),
				RootShelters: shelterName(i),
				Reports:      shelterName(i),
			}[t]
			row := Row{t, org + "/" + key}
			w.Changes = append(w.Changes, Change{row, Insert, g.columns(row.Table, org)})
			g.pools[group][t].Keys = append(g.pools[group][t].Keys, row.Key)
		}
		if t == RootShelters {
			writes = append(writes, w)
			w.Changes = nil
		}
	}
	return append(writes, w)
}

// Next makes a write in a group that it draws.
func (g *Generator) Next() Write { return g.NextIn(g.Group()) }

// NextIn makes a write: 50% counter updates, 30% other updates, 18% inserts and 2% deletes.
func (g *Generator) NextIn(group int) Write {
	const rootOneIn = 400
	w := Write{Group: group, Schema: g.Schema}
	if g.Schema == Partitioned && g.rng.IntN(rootOneIn) == 0 {
		g.changeRoot(&w)
		return w
	}
	switch kind := g.rng.IntN(100); {
	case kind < 50:
		g.count(&w)
	case kind < 80:
		g.update(&w)
	case kind < 98:
		g.insert(&w)
	case !g.delete(&w):
		g.insert(&w)
	}
	return w
}

// changeRoot opens a shelter, or changes the state or the place of one.
func (g *Generator) changeRoot(w *Write) {
	w.Coordinator = true
	switch kind := g.rng.IntN(100); {
	case kind < 20:
		g.insertRow(w, Row{RootShelters, GroupName(w.Group) + "/s" + g.unique()})
	case kind < 90:
		w.update(g.pick(w.Group, RootShelters), set(RootShelters, "state", g.oneOf("open", "full", "closed")))
	default:
		w.update(g.pick(w.Group, RootShelters), set(RootShelters, "lat", g.degrees(51)), set(RootShelters, "lon", g.degrees(5)))
	}
}

// reports is the table that has a shelter's occupancy and note.
func (g *Generator) reports() Table {
	if g.Schema == Partitioned {
		return Reports
	}
	return Shelters
}

func (g *Generator) pick(group int, t Table) Row {
	keys := g.pools[group][t].Keys
	return Row{t, keys[g.rank(len(keys))]}
}

func (g *Generator) count(w *Write) {
	amount := int64(1 + g.rng.IntN(40))
	if g.rng.IntN(5) < 2 {
		amount = -amount
	}
	switch kind := g.rng.IntN(100); {
	case kind < 28:
		w.update(g.pick(w.Group, g.reports()), add(g.reports(), "occupancy", amount))
	case kind < 30: // a recount
		w.update(g.pick(w.Group, Supplies), set(Supplies, "quantity", int64(g.rng.IntN(RecountValues))))
	case kind < 36: // one transaction moves stock between two rows
		keys, n := g.pools[w.Group][Supplies].Keys, founding[Supplies]
		from := g.rank(n)
		w.update(Row{Supplies, keys[from]}, add(Supplies, "quantity", -amount))
		w.update(Row{Supplies, keys[(from+1+g.rng.IntN(n-1))%n]}, add(Supplies, "quantity", amount))
	default:
		w.update(g.pick(w.Group, Supplies), add(Supplies, "quantity", amount))
	}
}

func (g *Generator) update(w *Write) {
	kind := g.rng.IntN(100)
	w.Coordinator = kind >= 45
	switch {
	case kind < 15:
		w.update(g.pick(w.Group, g.reports()), set(g.reports(), "note", g.words(3, 10)))
	case kind < 45:
		w.update(g.pick(w.Group, Supplies), set(Supplies, "note", g.words(2, 8)))
	case kind < 48 && g.Schema == Plain:
		w.update(g.pick(w.Group, Shelters), set(Shelters, "lat", g.degrees(51)), set(Shelters, "lon", g.degrees(5)))
	case kind < 66:
		w.update(g.pick(w.Group, Tasks), set(Tasks, "status", g.oneOf("open", "done", "cancelled")))
	case kind < 76:
		w.update(g.pick(w.Group, Tasks), set(Tasks, "title", g.words(3, 7)), set(Tasks, "priority", int64(1+g.rng.IntN(5))))
	default:
		w.update(g.pick(w.Group, Assignments),
			set(Assignments, "status", g.oneOf("accepted", "on_site", "done", "declined")), set(Assignments, "note", g.words(0, 6)))
	}
}

func (w *Write) update(row Row, sets ...Set) {
	w.Changes = append(w.Changes, Change{row, Update, sets})
}

func set(t Table, column string, value any) Set {
	return Set{Column: slices.Index(t.Layout().Columns, column), Value: value}
}

func add(t Table, column string, amount int64) Set {
	s := set(t, column, amount)
	s.Add = true
	return s
}

func (g *Generator) insert(w *Write) {
	org := GroupName(w.Group)
	var row Row
	switch kind := g.rng.IntN(100); {
	case kind < 2 && g.Schema == Plain:
		row = Row{Shelters, org + "/s" + g.unique()}
	case kind < 40:
		host := org
		if kind < 10 {
			host = GroupName(g.Group())
		}
		shelter := shelterName(1 + g.rng.IntN(founding[Shelters]-1)) // shelter 0 holds the LiveQuery
		row = Row{Supplies, org + "/" + host + "/" + shelter + "/" + g.oneOf(goods...) + "-" + g.unique()}
	case kind < 78:
		row = Row{Tasks, org + "/t" + g.unique()}
	default:
		row = Row{Assignments, org + "/" + taskName(g.rng.IntN(founding[Tasks])) + "/" + g.volunteer()}
	}
	g.insertRow(w, row)
}

func (g *Generator) insertRow(w *Write, row Row) {
	w.Coordinator = row.Table != Supplies
	w.Changes = []Change{{row, Insert, g.columns(row.Table, row.Org())}}
	if g.Grow {
		w.Retired = g.enter(&g.pools[w.Group][row.Table], row)
	}
}

// enter offers a new row to its pool, and returns the row that is left out, if any.
func (g *Generator) enter(pool *Pool, row Row) []Row {
	pool.Inserted++
	if len(pool.Keys) < poolSize {
		pool.Keys = append(pool.Keys, row.Key)
		return nil
	}
	if i := poolSize/2 + g.rng.IntN(pool.Inserted); i < poolSize {
		pool.Keys[i], row.Key = row.Key, pool.Keys[i]
	}
	return []Row{row}
}

// delete removes a group's coldest row. It fails if only founding rows are left.
func (g *Generator) delete(w *Write) bool {
	t := Supplies + Table(g.rng.IntN(3))
	pool := &g.pools[w.Group][t]
	last := len(pool.Keys) - 1
	if last < founding[t] {
		return false
	}
	row := Row{t, pool.Keys[last]}
	pool.Keys = pool.Keys[:last]
	w.Coordinator, w.Changes = true, []Change{{Row: row, Verb: Delete}}
	if g.Grow {
		w.Retired = []Row{row}
	}
	return true
}

// columns fills in a new row.
func (g *Generator) columns(t Table, org string) []Set {
	switch t {
	case Shelters:
		return []Set{set(t, "name", g.words(2, 3)), set(t, "lat", g.degrees(51)), set(t, "lon", g.degrees(5)),
			set(t, "capacity", int64(20+g.rng.IntN(800))), set(t, "closed", int64(0)),
			add(t, "occupancy", int64(g.rng.IntN(100))), set(t, "note", "")}
	case RootShelters:
		return []Set{set(t, "name", g.words(2, 3)), set(t, "lat", g.degrees(51)), set(t, "lon", g.degrees(5)),
			set(t, "capacity", int64(20+g.rng.IntN(800))), set(t, "state", "open")}
	case Reports:
		return []Set{add(t, "occupancy", int64(g.rng.IntN(100))), set(t, "note", "")}
	case Supplies:
		return []Set{add(t, "quantity", int64(g.rng.IntN(1000))), set(t, "note", g.words(0, 3))}
	case Tasks:
		return []Set{set(t, "title", g.words(3, 7)), set(t, "priority", int64(1+g.rng.IntN(5))), set(t, "status", "open"),
			set(t, "shelter_org", org), set(t, "shelter", shelterName(g.rng.IntN(founding[Shelters])))}
	}
	return []Set{set(t, "status", "assigned"), set(t, "note", g.words(0, 3))}
}

// SpareShelter is one that every group has, and whose supplies no live query shows.
const SpareShelter = "s1"

func shelterName(i int) string { return fmt.Sprint("s", i) }
func taskName(i int) string    { return fmt.Sprint("t", i) }

// unique is ten characters that a run will not draw twice.
func (g *Generator) unique() string {
	const least = 101_559_956_668_416 // 36 to the 9th
	return strconv.FormatInt(least+g.rng.Int64N(35*least), 36)
}

func (g *Generator) volunteer() string {
	var key [32]byte
	for i := range key {
		key[i] = byte(g.rng.Uint32())
	}
	return hex.EncodeToString(key[:])
}

// degrees is never a whole number, which JSON could not tell from an integer.
func (g *Generator) degrees(near int) float64 {
	return float64(near*100_000+2*g.rng.IntN(50_000)+1) / 100_000
}

func (g *Generator) oneOf(choices ...string) string { return choices[g.rng.IntN(len(choices))] }

func (g *Generator) words(least, most int) string {
	words := make([]string, least+g.rng.IntN(most-least+1))
	for i := range words {
		if words[i] = g.oneOf(vocabulary...); g.rng.IntN(8) == 0 {
			words[i] = strconv.Itoa(g.rng.IntN(500))
		}
	}
	return strings.Join(words, " ")
}

var goods = strings.Fields(`water blankets cots rice insulin diesel sandbags torches nappies soap tarps radios
	boots pumps bandages formula batteries masks rope kettles`)

var vocabulary = slices.Concat(goods, strings.Fields(`bring check clear move need call send count fetch fix
	north south east west upper lower main back old new bridge school church hall gym dyke road ferry gate roof
	cellar kitchen boat truck nurse driver family children dog café Müller O'Neill at to by from near before after
	until no more low full wet dry closed open urgent tonight noon dawn rising falling blocked safe late`))

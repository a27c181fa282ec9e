package gossip

import (
	"os"
	"slices"

	"tidewatch.example/tidewatch/internal/oplog"
)

// dissemination selects another way to spread operations, for comparison:
//
//	pull    no routes; announce on every link in every step, and pull
//	fanout  no routes; push to two peers at random, and pull the rest
//	shards  one broadcast tree for each of 16 shards of authors, with the same repair
//	two     as the default, with a second upstream for each author
var dissemination = os.Getenv("TIDEWATCH_DISSEMINATION")

func (g *Engine) fansOutTo(l *link, e oplog.Entry) bool {
	return l.source.salt.Hash((*[32]byte)(&e.ID))%uint64(len(g.links)) < 2
}

// onShardTree reports whether a link is an edge of the shard's tree, which is that
// of the shard's lowest key, used in both directions.
func (g *Engine) onShardTree(l *link, a *author, e oplog.Entry) bool {
	if g.shardsAt != g.step {
		g.shardsAt, g.roots = g.step, [16]*author{}
		for _, other := range g.routed {
			if root := &g.roots[other.key[31]%16]; other.route.distance < unreachable && (*root == nil || other.key.Compare((*root).key) < 0) {
				*root = other
			}
		}
	}
	root := g.roots[a.key[31]%16]
	return root != nil && root.route != nil && g.cameFrom[e.ID[0]][e.ID[1]] != l.id &&
		(root.route.upstream == l || slices.Contains(root.route.subscribers, l))
}

func (g *Engine) chooseBackup(a *author) {
	if dissemination != "two" {
		return
	}
	r := a.route
	next, least := offer{}, float64(r.distance+2)
	for _, o := range r.offers {
		if o, cost := o.through(a); cost < least && o.link != r.upstream {
			next, least = o, cost
		}
	}
	if old := r.backup; old.link != nil && old.link != next.link && old.link != r.upstream {
		old.link.source.subscribe(old.number, false)
	}
	if r.backup = next; next.link != nil {
		next.link.source.subscribe(next.number, true)
	}
}

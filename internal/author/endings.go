package author

import (
	"cmp"
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/op"
)

// An Ending is a revocation in the log as it bears on one key, whether or not the revocation stands.
type Ending struct {
	at      Pos
	Op      op.ID
	Revoker op.Key
	// TimeMs is by the revoker's clock, and the same for all that the revoker saved at once. ReceivedMs is by this device's.
	TimeMs, ReceivedMs int64
	// IsRecut says that the revoker withdrew an earlier revocation of the key at the same time, and so has only moved a cut.
	IsRecut bool

	Key    op.Key
	Person op.Key // the identity that the key bears
	Grants []authority.Grant
}

// Endings lists them in the log's order, with each person as by sees that. It looks at every grant's place in the log.
func (a *Author) Endings(by op.Key) (endings []Ending, _ error) {
	a.desk.Settle()
	personOf := map[op.Key]op.Key{}
	for _, p := range a.log.ControlOps() {
		switch a.log.Entry(p).Kind {
		case op.KindWithdrawal:
			withdraws := a.desk.Act(p).Withdraws
			if err := a.desk.Err(); err != nil {
				return nil, err
			}
			withdrawn := a.desk.Act(withdraws)
			since, _ := slices.BinarySearchFunc(endings, withdrawn.Pos+1, func(e Ending, at Pos) int { return cmp.Compare(e.at, at) })
			revoker, timeMs := a.desk.AuthorAt(p), a.timeAt(p)
			for i, e := range endings[since:] {
				isOfSameKey := func(t authority.Target) bool { return t.Key == e.Key }
				if e.Revoker == revoker && e.TimeMs == timeMs && slices.ContainsFunc(withdrawn.Revokes, isOfSameKey) {
					endings[since+i].IsRecut = true
				}
			}
		case op.KindRevocation:
			for _, target := range a.desk.Act(p).Revokes {
				if _, isKnown := personOf[target.Key]; !isKnown {
					personOf[target.Key] = a.IdentityFor(by, target.Key)
				}
				e := Ending{at: p, Op: a.log.ID(p), Revoker: a.desk.AuthorAt(p), TimeMs: a.timeAt(p), ReceivedMs: a.desk.Received(p), Key: target.Key, Person: personOf[target.Key]}
				for _, id := range target.Grants {
					g, _ := a.desk.Grant(id)
					e.Grants = append(e.Grants, g)
				}
				endings = append(endings, e)
			}
		}
	}
	return endings, a.desk.Err()
}

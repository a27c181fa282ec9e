package model

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// successionIn reads the keys that an operation retires and adds, if it is a succession.
func successionIn(n *node) (retired, added []op.Key, ok bool) {
	change, _ := n.Body.(op.Schema)
	words := strings.Fields(change.Text)
	if len(words) == 0 || words[0] != "FOUNDERS" {
		return nil, nil, false
	}
	for i := 1; i+1 < len(words); i += 2 {
		var k op.Key
		if k.UnmarshalText([]byte(words[i+1])) != nil {
			return nil, nil, false
		}
		if words[i] == "RETIRE" {
			retired = append(retired, k)
		} else {
			added = append(added, k)
		}
	}
	return retired, added, true
}

// foundersOf is the genesis's founders, plus those added and less those retired in n's past.
func (h *History) foundersOf(n *node) (founders, retired map[op.Key]bool) {
	founders, retired = map[op.Key]bool{}, map[op.Key]bool{}
	all := slices.Clone(h.nodes[0].Body.(op.Genesis).Founders)
	for _, b := range h.barriers {
		if gone, added, ok := successionIn(b); ok && n.past.has(b) {
			all = append(all, added...)
			for _, k := range gone {
				retired[k] = true
			}
		}
	}
	for _, k := range all {
		if !retired[k] {
			founders[k] = true
		}
	}
	return founders, retired
}

// validSuccession applies the rules on which keys a succession may name. Package schema judges its spelling.
func (h *History) validSuccession(n *node) error {
	gone, added, ok := successionIn(n)
	if !ok {
		return nil
	}
	founders, retired := h.foundersOf(n)
	switch {
	case n.catalog.Rules() < 2:
		return errors.New("the founders are fixed under rules 1")
	case slices.ContainsFunc(gone, func(k op.Key) bool { return !founders[k] }):
		return errors.New("it retires a key that is no founder")
	case slices.ContainsFunc(added, func(k op.Key) bool { return founders[k] || retired[k] || !k.Usable() }):
		return errors.New("it adds a key that is or was a founder, or is unusable")
	case len(added) == 0 || len(added) < len(gone):
		return errors.New("it adds too few founders")
	case len(added) > len(gone) && len(founders)+len(added)-len(gone) > limit.Founders:
		return errors.New("it makes too many founders")
	}
	return nil
}

// disarmed holds if a succession among the judge's barriers disarms the policy barrier v.
func (j *judge) disarmed(v *node) bool {
	ordered := func(a, b *node) bool { return a == b || a.past.has(b) || b.past.has(a) }
	return v.version.Raise == 0 && slices.ContainsFunc(j.barriers, func(s *node) bool {
		isRivalOfS := func(rival *node) bool {
			_, _, isSuccession := successionIn(rival)
			return isSuccession && ordered(rival, v) && !ordered(rival, s)
		}
		retired, _, _ := successionIn(s)
		return len(retired) > 0 && s.catalog.Rules() >= 3 && !ordered(s, v) && !slices.ContainsFunc(j.barriers, isRivalOfS)
	})
}

// isStandardRaise reports whether n is a raise that needs no founder's signature.
func (h *History) isStandardRaise(n *node) bool {
	db := h.nodes[0].ID
	seed := sha256.Sum256(append([]byte("tidewatch raise\x00"), db[:]...))
	change, _ := n.Body.(op.Schema)
	isPlain := len(change.Marks)+len(change.Spares)+len(change.Rows) == 0 && n.Follows == op.Trace{} && n.Receipt == op.Receipt{}
	isFirst := n.Author == op.NewSigner(seed).Key() && n.Seq == 1 && n.Time == 0 && slices.Equal(n.Parents, []op.ID{db})
	for rules := 4; rules <= limit.Rules; rules++ {
		if isPlain && isFirst && change.Text == fmt.Sprint("RULES ", rules) {
			return true
		}
	}
	return false
}

package wire

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
)

// A Scope is a set of partitions, which always has the root. The zero Scope has no other.
type Scope struct {
	All    bool
	Groups []string // ascending, and empty if All is set
}

// Everything is the scope that has every partition.
var Everything = Scope{All: true}

// Has reports whether a partition is in the scope.
func (s Scope) Has(partition string) bool {
	if s.All || partition == "" {
		return true
	}
	_, found := slices.BinarySearch(s.Groups, partition)
	return found
}

// Intersect is the partitions that are in both scopes.
func (s Scope) Intersect(other Scope) Scope {
	if s.All {
		return other
	}
	outside := func(group string) bool { return !other.Has(group) }
	if !slices.ContainsFunc(s.Groups, outside) {
		return Scope{Groups: slices.Clip(s.Groups)}
	}
	return Scope{Groups: slices.DeleteFunc(slices.Clone(s.Groups), outside)}
}

// Union is the partitions that are in either scope.
func (s Scope) Union(other Scope) Scope {
	switch {
	case s.All || other.IsRoot():
		return s
	case other.All:
		return other
	}
	groups := slices.Concat(s.Groups, other.Groups)
	slices.Sort(groups)
	return Scope{Groups: slices.Compact(groups)}
}

// IsRoot reports whether the scope has no group.
func (s Scope) IsRoot() bool { return !s.All && len(s.Groups) == 0 }

// Equal reports whether the two scopes are the same.
func (s Scope) Equal(other Scope) bool {
	return s.All == other.All && slices.Equal(s.Groups, other.Groups)
}

func (s Scope) append(b []byte) []byte {
	if s.All {
		return append(b, 0)
	}
	b = codec.AppendInt(b, 1+len(s.Groups))
	for _, group := range s.Groups {
		b = codec.AppendBytes(b, group)
	}
	return b
}

func readScope(r *codec.Reader) Scope {
	count := int(r.AtMost(1+MaxGroups, "the number of groups")) - 1
	s := Scope{All: count < 0}
	last := ""
	for len(s.Groups) < count && r.Err() == nil {
		group := string(r.Bytes(limit.NameBytes, "a group's name"))
		if group <= last {
			r.Failf("groups are out of order")
		}
		s.Groups = append(s.Groups, group)
		last = group
	}
	return s
}

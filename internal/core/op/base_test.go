package op

import (
	"reflect"
	"testing"
)

var toppedUp = Grants{
	{Key: bob.Key(), Role: "lead", Scope: "north"},
	{Key: carol.Key(), Role: "lead", Scope: "north", Base: GrantRef{ID{7}, 3}},
}

func TestAGrantsBaseIsAParentAndOutlastsEncoding(t *testing.T) {
	if o := must(Parse(signed(toppedUp).Encode())); !reflect.DeepEqual(o.Body, toppedUp) {
		t.Errorf("parsed as %+v", o.Body)
	}
}

func malformedBases() []sample {
	key := bob.Key()
	grant := "\x02\x00\x01" + string(key[:]) + "\x01r\x01s"
	return []sample{
		{"grants in the long form without a base", byHand{body: grant + "\x00"}.bytes()},
		{"a grant with two bases", byHand{body: grant + "\x02\x00\x00\x00\x01"}.bytes()},
	}
}

var inherited = Grants{
	{Key: bob.Key(), Role: "lead", Scope: "north"},
	{Key: carol.Key(), Role: "lead", Scope: "north", Base: GrantRef{ID{7}, 3}, As: bob.Key()},
}

func TestAGrantsIdentityOutlastsEncoding(t *testing.T) {
	for _, grants := range []Grants{inherited, {{Key: carol.Key(), Role: "lead", Scope: "north", As: bob.Key()}}} {
		if o := must(Parse(signed(grants).Encode())); !reflect.DeepEqual(o.Body, grants) {
			t.Errorf("parsed as %+v", o.Body)
		}
	}
}

func malformedHeirs() []sample {
	key, none := bob.Key(), Key{}
	grant := "\x01" + string(key[:]) + "\x01r\x01s\x00"
	return []sample{
		{"grants in the form for heirs without an identity", byHand{body: "\x02\x00\x00" + grant + string(none[:])}.bytes()},
		{"grants after three zero bytes", byHand{body: "\x02\x00\x00\x00" + grant + string(key[:])}.bytes()},
	}
}

package decide

import (
	"fmt"
	"testing"
)

func TestCallersTakeTurnsAndEachKeepsItsOrder(t *testing.T) {
	var q queue
	for i, c := range []call{{"flood", "9"}, {"flood", "8"}, {"flood", "7"}, {"flood", "9"}, {"ann", "b"}, {"bob", "x"}, {"ann", "a"}} {
		q.add(c, uint32(i+1))
	}
	want := func(most int, calls string) {
		t.Helper()
		if got := fmt.Sprint(q.next(most)); got != calls {
			t.Errorf("the next calls are %s, want %s", got, calls)
		}
	}
	want(9, "[{flood 9} {ann b} {bob x} {flood 8} {ann a} {flood 7}]")
	want(1, "[{flood 9}]")
	q.remove(call{"flood", "9"})
	want(3, "[{ann b} {bob x} {flood 8}]")
	for _, c := range []call{{"flood", "7"}, {"bob", "x"}, {"bob", "x"}, {"ann", "b"}} {
		q.remove(c)
	}
	want(9, "[{flood 8} {ann a}]")
	q.add(call{"flood", "9"}, 1)
	want(9, "[{flood 9} {ann a} {flood 8}]")
}

package history

import (
	"math/bits"
	"math/rand/v2"
	"slices"
)

// A choice is what has been decided about the unstaged operations, besides their marks.
// Hundreds of thousands may be held, so nothing here goes through them all.
type choice struct {
	judged Index // every unstaged operation up to here is chosen or held
	aged   Index // chooseSilent has looked at every operation up to here
	passed Index // and so has pageOut

	// tips has the partitions in which anything has been held since the last tidyTips, or was then.
	tips   []*tipList
	tipsIn map[string]*tipList
	// queue has the chosen operations, each straight after its ancestors. So a large choice
	// can be staged in slices, and the frontier is narrow after each. Some may be in the log already.
	queue []Index
}

// A tipList has the tips of one partition: see marks.tips.
type tipList struct {
	partition string
	count     int
	indexes   []Index // the tips, and some that no longer are
}

func (w *window) isTip(i Index) bool { return w.marksOf(i).tips()&bitOf(i) != 0 }

func (w *window) tipsCountIn(partition string) int {
	if t := w.tipsIn[partition]; t != nil {
		return t.count
	}
	return 0
}

// hold holds an operation back. Its parents have been judged.
func (w *window) hold(o *waiting) {
	partition := o.partition()
	t := w.tipsIn[partition]
	if t == nil {
		if w.tipsIn == nil {
			w.tipsIn = map[string]*tipList{}
		}
		t = &tipList{partition: partition}
		w.tips, w.tipsIn[partition] = append(w.tips, t), t
	}
	w.holding = true
	w.marksOf(o.index).held |= bitOf(o.index)
	t.count, t.indexes = t.count+1, append(t.indexes, o.index)
	for _, word := range o.parents {
		if m := w.marksOf(word.First); m != &noMarks {
			named := word.Bits & m.beside(partition)
			t.count -= bits.OnesCount64(named & m.tips())
			m.covered |= named
		}
	}
}

// dropTip is for an operation that is about to be chosen or staged.
func (w *window) dropTip(i Index, partition string) {
	if w.isTip(i) {
		w.tipsIn[partition].count--
	}
}

// pick returns a random tip. There must be one.
func (t *tipList) pick(w *window, random *rand.Rand) Index {
	for {
		at, last := random.IntN(len(t.indexes)), len(t.indexes)-1
		i := t.indexes[at]
		t.indexes[at], t.indexes = t.indexes[last], t.indexes[:last]
		if w.isTip(i) {
			return i
		}
	}
}

// tidyTips forgets much of what is no longer a tip, and reports whether any tip is left.
func (w *window) tidyTips() bool {
	w.tips = slices.DeleteFunc(w.tips, func(t *tipList) bool {
		if t.count == 0 {
			delete(w.tipsIn, t.partition)
		} else if len(t.indexes) > 2*t.count {
			t.indexes = slices.DeleteFunc(t.indexes, func(i Index) bool { return !w.isTip(i) })
		}
		return t.count == 0
	})
	return len(w.tips) > 0
}

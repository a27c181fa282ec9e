//go:build linux

package check

import (
	"bytes"
	"encoding/gob"
	"errors"
	"time"
)

// Facts are one machine's, in the order of the plan. They are saved in about 15 bytes
// each, once compressed: a saved fact keeps only the first 8 bytes of its operation's
// id, which tell a run's operations apart and order them, and its times are rounded up.
type Facts []Fact

const (
	savedIDBytes  = 8
	savedTimeUnit = 250 * time.Microsecond
)

// factColumns has a value for each fact in every column but ChangeTime, which has one
// for each change. Most are the
// difference from the value before, which is small.
type factColumns struct {
	IDs                              []byte
	N, Sent, Took, Depth             []int64
	Rows, Tries, Changes, ChangeTime []int64
}

// A differencer turns values into differences, or differences back into values.
type differencer struct{ last int64 }

func (d *differencer) difference(value int64) int64 {
	difference := value - d.last
	d.last = value
	return difference
}

func (d *differencer) value(difference int64) int64 {
	d.last += difference
	return d.last
}

// GobEncode saves the facts by column.
func (facts Facts) GobEncode() ([]byte, error) {
	units := func(d time.Duration) int64 { return int64((d + savedTimeUnit - 1) / savedTimeUnit) }
	var c factColumns
	var n, sent, depth, clock differencer
	for _, f := range facts {
		c.IDs = append(c.IDs, f.Op[:savedIDBytes]...)
		c.N = append(c.N, n.difference(f.N))
		c.Sent = append(c.Sent, sent.difference(units(f.Sent)))
		c.Took = append(c.Took, units(f.Saved)-units(f.Sent))
		c.Depth = append(c.Depth, depth.difference(int64(f.Depth)))
		c.Rows = append(c.Rows, int64(f.Rows))
		c.Tries = append(c.Tries, int64(f.Tries))
		c.Changes = append(c.Changes, int64(len(f.Times)))
		for _, t := range f.Times {
			c.ChangeTime = append(c.ChangeTime, clock.difference(t-units(f.Sent)/int64(time.Millisecond/savedTimeUnit)))
		}
	}
	var saved bytes.Buffer
	err := gob.NewEncoder(&saved).Encode(c)
	return saved.Bytes(), err
}

// GobDecode reads what GobEncode saved.
func (facts *Facts) GobDecode(saved []byte) error {
	var c factColumns
	if err := gob.NewDecoder(bytes.NewReader(saved)).Decode(&c); err != nil {
		return err
	}
	if len(c.IDs) != savedIDBytes*len(c.N) {
		return errors.New("the facts are damaged")
	}
	*facts = make(Facts, len(c.N))
	var n, sent, depth, clock differencer
	for i := range *facts {
		f := &(*facts)[i]
		copy(f.Op[:savedIDBytes], c.IDs[i*savedIDBytes:])
		f.N = n.value(c.N[i])
		f.Sent = time.Duration(sent.value(c.Sent[i])) * savedTimeUnit
		f.Saved = f.Sent + time.Duration(c.Took[i])*savedTimeUnit
		f.Depth = uint32(depth.value(c.Depth[i]))
		f.Rows, f.Tries = int32(c.Rows[i]), int32(c.Tries[i])
		for _, difference := range c.ChangeTime[:c.Changes[i]] {
			f.Times = append(f.Times, clock.value(difference)+f.Sent.Milliseconds())
		}
		c.ChangeTime = c.ChangeTime[c.Changes[i]:]
	}
	return nil
}

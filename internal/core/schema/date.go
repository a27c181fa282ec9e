package schema

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
)

// A moment is a Julian day number, in milliseconds.
type moment int64

const (
	msPerDay   = 86_400_000
	unixEpoch  = moment(210_866_760_000_000)
	lastMoment = moment(464_269_060_799_999) // the end of the year 9999
)

// presentMoment lists the texts that ask SQLite for the clock.
var presentMoment = []string{"now", "subsec", "subsecond"}

var (
	datePattern = regexp.MustCompile(`^(\d{4})-(0[1-9]|1[0-2])-(0[1-9]|[12]\d|3[01])[ T]*`)
	timePattern = regexp.MustCompile(`^([01]\d|2[0-4]):([0-5]\d)(?::([0-5]\d)(?:\.(\d+))?)? *(?:[zZ]|([-+])(0\d|1[0-4]):([0-5]\d))? *$`)
)

// parseMoment reads a date, a time, both, or a Julian day number. Like SQLite it takes
// the 31st of any month, and counts on into the next.
func parseMoment(v op.Value) (m moment, ok bool) {
	v = numericAffinity.compared(v)
	if isNumber(v) {
		days := toReal(v)
		m = moment(toInt(op.Real(float64(days*msPerDay) + 0.5))) // the conversion forbids fusing the two
		return m, days >= 0 && m <= lastMoment
	}
	number := func(digits string) int {
		n, _ := strconv.Atoi(digits)
		return n
	}
	rest, day := v.Text(), time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)
	date := datePattern.FindStringSubmatch(rest)
	if date != nil {
		rest = rest[len(date[0]):]
		day = time.Date(number(date[1]), time.Month(number(date[2])), number(date[3]), 0, 0, 0, 0, time.UTC)
	}
	m = unixEpoch + moment(day.UnixMilli())
	clock := timePattern.FindStringSubmatch(rest)
	if clock == nil {
		return m, date != nil && rest == "" && m <= lastMoment
	}
	zone := number(clock[5]+clock[6])*60 + number(clock[5]+clock[7])
	seconds := (number(clock[1])*60+number(clock[2])-zone)*60 + number(clock[3])
	milliseconds := min(999, (number((clock[4] + "0000")[:4])+5)/10)
	m += moment(seconds)*1000 + moment(milliseconds)
	return m, m <= lastMoment
}

// timeFormats matches the formats that a rule's strftime() takes.
var timeFormats = regexp.MustCompile(`^([^%]|%[YmdHMSfsFT%])*$`)

func (m moment) format(layout string) string {
	t := time.UnixMilli(int64(m - unixEpoch)).UTC()
	year := t.Format("2006")
	return strings.NewReplacer(
		"%%", "%", "%Y", year, "%m", t.Format("01"), "%d", t.Format("02"), "%F", year+t.Format("-01-02"),
		"%H", t.Format("15"), "%M", t.Format("04"), "%S", t.Format("05"), "%f", t.Format("05.000"), "%T", t.Format("15:04:05"),
		"%s", fmt.Sprint(t.Unix()),
	).Replace(layout)
}

// withMoment computes a function of a time. It fails on a request for the clock, and
// gives NULL for what is no time.
func withMoment(v op.Value, compute func(moment) op.Value) (op.Value, bool) {
	if !isNumber(v) { // SQLite reads a blob as a text, and a text up to its first NUL.
		text, _, _ := strings.Cut(v.Text(), "\x00")
		v = op.Text(text)
	}
	if m, ok := parseMoment(v); ok {
		return compute(m), true
	}
	return null, !slices.Contains(presentMoment, fold(v.Text()))
}

func dateFunction(result sort, compute func(moment) op.Value) *function {
	return &function{
		params: []sort{sortAny}, required: 1, result: result, usage: "(column)", hazard: readsClock, modifiers: true,
		compute: func(a arguments) (op.Value, bool) { return withMoment(a[0], compute) },
	}
}

func formatFunction(layout string) *function {
	return dateFunction(sortText, func(m moment) op.Value { return op.Text(m.format(layout)) })
}

var strftime = &function{
	params: []sort{sortText, sortAny}, required: 2, result: sortText, usage: "('%Y-%m-%d', column)",
	subject: 1, literals: timeFormats, hazard: readsClock, modifiers: true,
	compute: func(a arguments) (op.Value, bool) {
		return withMoment(a[1], func(m moment) op.Value { return op.Text(m.format(a[0].Text())) })
	},
}

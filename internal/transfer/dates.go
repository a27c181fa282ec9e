package transfer

import (
	"regexp"
	"strings"
	"time"
)

var (
	// dateForm is what SQLite's date functions read, if the day exists.
	dateForm = regexp.MustCompile(`^\d{4}-\d\d-\d\d([T ]([01]\d|2[0-3]):[0-5]\d(:[0-5]\d(\.\d+)?)? ?([Zz]|[+-](0\d|1[0-4]):[0-5]\d)?)?$`)
	// millisecondsForm is a Unix time as JavaScript counts it.
	millisecondsForm = regexp.MustCompile(`^[1-9]\d{12}$`)
)

// isDate reports whether SQLite's date functions read a field as it was meant: as text, a Julian day or a Unix time.
// That leaves out 31/01/2027, 20270131, 01022027, 20270131140500, 2:05 PM, and a spreadsheet's count of days.
func isDate(word string) bool {
	const firstJulianDay, lastJulianDay, firstUnixTime, lastUnixTime = 2_415_020, 2_488_070, 100_000_000, 9_999_999_999 // the days are of 1900 to 2099
	n, isNumber := decimalOf(word)
	if !isNumber {
		_, err := time.Parse(time.DateOnly, word[:min(len(word), len(time.DateOnly))])
		return err == nil && dateForm.MatchString(word)
	}
	if strings.HasPrefix(word, "0") {
		return n == 0
	}
	isUnixTime := n >= -lastUnixTime && n <= 0 || n >= firstUnixTime && n <= lastUnixTime
	return isUnixTime || n >= firstJulianDay && n <= lastJulianDay
}

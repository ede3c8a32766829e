package sessionstate

import (
	"regexp"
	"strconv"
)

// givenNumber begins after the word "set". It gives the number that is a command's whole value, or a call's whole argument.
var givenNumber = regexp.MustCompile(`^[^;)]*?(?:[=(,]|\sto\s)\s*'?([\d.]+)'?\s*(?:[;,)\x00]|$)`)

// fractions has the numbers that a session may have given to a setting, as the server shows them: to six digits.
// Each is true if that is all of it.
type fractions map[float64]bool

func (f *fractions) scan(rest []byte) {
	match := givenNumber.FindSubmatch(rest[:min(len(rest), overlap)])
	if match == nil {
		return
	}
	given, err := strconv.ParseFloat(string(match[1]), 64)
	if err != nil {
		return
	}
	if *f == nil || len(*f) >= maxNames {
		*f = fractions{}
	}
	shown, _ := strconv.ParseFloat(strconv.FormatFloat(given, 'g', 6, 64), 64) // It was just printed.
	exact, known := (*f)[shown]
	(*f)[shown] = shown == given && (exact || !known)
}

// exact reports whether the session has spelled out just the value that the server shows.
func (f *fractions) exact(shown string) bool {
	value, err := strconv.ParseFloat(shown, 64)
	return err == nil && (*f)[value]
}

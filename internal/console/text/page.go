// Package text writes the operator API's answers for a terminal or a pipe.
//
// Each record is one line of aligned columns, with no colour or wrapping, and
// "-" for an empty cell. States that need attention are in capitals. Control
// characters in names and reasons are escaped, so they can't drive a terminal.
package text

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"cellmend/api"
)

// page collects lines and tables.
type page struct{ strings.Builder }

func (p *page) line(format string, args ...any) {
	p.WriteString(Clean(fmt.Sprintf(format, args...)))
	p.WriteByte('\n')
}

// gap starts a new section.
func (p *page) gap() {
	if p.Len() > 0 {
		p.WriteByte('\n')
	}
}

// table writes a section of rows under a header of space-separated titles, or nothing if there are no rows.
func (p *page) table(header string, rows [][]string) {
	if len(rows) == 0 {
		return
	}
	p.gap()
	p.columns(append([][]string{strings.Fields(header)}, rows...))
}

func (p *page) columns(rows [][]string) {
	w := tabwriter.NewWriter(p, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		for i, cell := range row {
			row[i] = cmp.Or(Clean(cell), "-")
		}
		fmt.Fprintln(w, strings.Join(row, "\t"))
	}
	_ = w.Flush() // a strings.Builder takes everything
}

// Clean escapes whatever in s is not printable.
func Clean(s string) string {
	var b strings.Builder
	for _, r := range s {
		if unicode.IsPrint(r) {
			b.WriteRune(r)
		} else {
			b.WriteString(strings.Trim(strconv.QuoteRune(r), "'"))
		}
	}
	return b.String()
}

// Span writes a duration to two or three digits.
func Span(d time.Duration) string {
	switch {
	case d >= time.Hour:
		return strings.TrimSuffix(d.Round(time.Minute).String(), "0s")
	case d >= 10*time.Second:
		return d.Round(time.Second).String()
	case d >= time.Second:
		return d.Round(100 * time.Millisecond).String()
	case d >= 10*time.Millisecond:
		return d.Round(time.Millisecond).String()
	default:
		return fmt.Sprintf("%.1fms", float64(max(d, 0))/float64(time.Millisecond))
	}
}

// size writes a number of bytes to three digits or so.
func size(bytes uint64) string {
	n, units := float64(bytes), []string{"KiB", "MiB", "GiB", "TiB"}
	for n /= 1024; n >= 1024 && len(units) > 1; n /= 1024 {
		units = units[1:]
	}
	return fmt.Sprintf("%.1f%s", n, units[0])
}

func age(nowMs, sinceMs int64) string {
	if sinceMs == 0 {
		return ""
	}
	return Span(time.Duration(nowMs-sinceMs) * time.Millisecond)
}

func stamp(t time.Time) string { return t.UTC().Format("2006-01-02T15:04:05.000Z") }

func number[N int | uint32 | uint64](n N) string { return fmt.Sprint(n) }

// counted writes "1 shard" or "2 shards".
func counted[N int | uint32](n N, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", n, noun)
}

func list(names []string) string { return strings.Join(names, ", ") }

// some lists the first few names, and counts the rest.
func some(names []string) string {
	const few = 8
	if len(names) <= few {
		return list(names)
	}
	return fmt.Sprintf("%s and %d more", list(names[:few]), len(names)-few)
}

func health(h api.Health) string {
	if h == api.Health_HEALTH_HEALTHY {
		return api.Word(h)
	}
	return strings.ToUpper(api.Word(h))
}

func policy(p *api.Policy) string {
	text := fmt.Sprintf("%s,k=%d", api.Word(p.GetDurability()), p.GetK())
	if p.GetReads() != api.Reads_READS_CONFIRMED {
		text += ",reads=" + api.Word(p.GetReads())
	}
	return text
}

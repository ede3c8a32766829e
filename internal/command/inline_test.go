package command

import (
	"runtime"
	"strings"
	"testing"
	"weak"
)

func TestInlineCommandsAreSplitAsRedisDoes(t *testing.T) {
	for line, want := range map[string]string{
		`SET k "caf\xc3\xA9"`:         "SET|k|café",
		`SET k "\x00\x1\xzz\q\\"`:     "SET|k|\x00x1xzzq\\",
		`SET k "\n\r\t\b\a\""`:        "SET|k|\n\r\t\b\a\"",
		`SET k 'C:\new\x41 \"it\'s"'`: `SET|k|C:\new\x41 \"it's"`,
		"  SET\tk \t a\\nb  ":         `SET|k|a\nb`,
		`SET pre"fix ed" "" ''`:       "SET|prefix ed||",
		"SET k \xff\x00\xfe":          "SET|k|\xff\x00\xfe",
	} {
		if got, _, err := readAll(strings.NewReader(line+"\r\n"), MaxMessage); err != nil || len(got) != 1 || got[0] != want {
			t.Errorf("%s gave %q, %v, and not %q", line, got, err, want)
		}
	}
	for _, line := range []string{`SET k "a"b`, `SET k 'a''b'`, `SET k it's`, `SET k "a\"`, `SET k "a\`, "DEL" + strings.Repeat(" k", MaxArgs)} {
		if got, _, err := readAll(strings.NewReader(line+"\n"), MaxMessage); err == nil || len(got) > 0 {
			t.Errorf("%.30s was taken as %.30q", line, got)
		}
	}
}

func TestAReaderKeepsNothingOfTheCommandsThatItHasGiven(t *testing.T) {
	for _, stream := range []string{strings.Repeat("k ", 2000) + "\n", string(AppendWords(nil, "SET", "k", strings.Repeat("v", MaxValue)))} {
		r := NewReader(strings.NewReader(stream))
		var words [][]byte
		for words == nil && r.Fill() == nil {
			words, _ = r.Command()
		}
		large := weak.Make(&words[len(words)-1][0])
		if len(words) > 3 {
			large = weak.Pointer[byte]{}
		}
		_, _ = r.Command()
		_ = r.Fill() // as a connection does before it falls idle
		if runtime.GC(); large.Value() != nil || cap(r.args) > 100 {
			t.Errorf("after %.20q it holds room for %d words, and the long value: %v", stream, cap(r.args), large.Value() != nil)
		}
		runtime.KeepAlive(r)
	}
}

func TestAnInlineCommandTakesMemoryOnlyForItsListOfWords(t *testing.T) {
	stream := strings.Repeat("k ", 2000) + "\n"
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, _, err := readAll(strings.NewReader(stream), MaxMessage)
	if runtime.ReadMemStats(&after); err != nil || after.TotalAlloc-before.TotalAlloc > 512<<10 {
		t.Errorf("%d bytes took %d: %v", len(stream), after.TotalAlloc-before.TotalAlloc, err)
	}
}

package config_test

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"cellmend/internal/config"
)

const clean = `fleet: shop
global-store:
  members:
    - {name: global-1, cell: a, addr: "10.0.0.1:7412", peer: "10.0.0.1:7413"}
cells:
  - name: a
    store:
      external:
        endpoints: [https://etcd.example:2379]
        ca-file: Etcd/CA.pem
    agents:
      - name: a-agent1
        addr: 10.0.0.1:7401
        http: 10.0.0.1:7402
    hosts:
      - name: a-host1
        addr: 10.0.0.1:7400
        ports: {first: 7500, last: 7599}
`

func load(t *testing.T, dir, text string) (*config.Config, error) {
	t.Helper()
	path := filepath.Join(dir, "cellmend.yaml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return config.Load(path)
}

func TestFilesAsPeopleSaveThemReadTheSame(t *testing.T) {
	dir := t.TempDir()
	want, err := load(t, dir, clean)
	if err != nil {
		t.Fatal(err)
	}
	if got := want.Cells[0].Store.External.CAFile; got != filepath.Join(dir, "Etcd/CA.pem") {
		t.Errorf("a relative path became %s", got)
	}
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)
	for name, text := range map[string]string{
		"CRLF":             strings.ReplaceAll(clean, "\n", "\r\n"),
		"byte-order mark":  "\ufeff" + clean,
		"UTF-16":           utf16,
		"comments":         "# ours\n\n" + strings.ReplaceAll(clean, "\n", "  # é\n\n"),
		"document markers": "# ours\n---\n" + clean + "...\n",
		"no last newline":  strings.TrimSpace(clean),
		"letter case":      strings.NewReplacer("fleet: shop", "Fleet: Shop", "name: a", "NAME: A", "cell: a", "Cell: A", "hosts", "Hosts").Replace(clean),
		"a merge":          strings.Replace(clean, "{first: 7500,", "{<<: {first: 7500},", 1),
		"an anchor":        strings.NewReplacer("cell: a", "cell: &home a", "name: a\n", "name: *home\n").Replace(clean),
	} {
		if got, err := load(t, dir, text); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %+v, %v", name, got, err)
		}
	}
	if err := want.Save(filepath.Join(dir, "saved.yaml")); err != nil {
		t.Fatal(err)
	}
	if got, err := config.Load(filepath.Join(dir, "saved.yaml")); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("saved and loaded: got %+v, %v", got, err)
	}
}

func TestAWrongFileNamesItsLineAndCause(t *testing.T) {
	for _, c := range []struct{ old, replacement, want string }{
		{"hosts:", "hots:", `:15: unknown field "hots"`},
		{"fleet: shop", "fleet: shop\nFLEET: other", `:2: "fleet" is given twice`},
		{"fleet: shop", "fleet: ../shop", `:1: fleet: "../shop" is not a name`},
		{"a-host1", "a-agent1", `:16: the name "a-agent1" is already that of an agent`},
		{"a-host1", "operator", `:16: the name "operator" is already that of a certificate`},
		{"10.0.0.1:7400", "10.0.0.1", ":17: addr of a-host1"},
		{"10.0.0.1:7400", "0.0.0.0:7400", ":17: addr of a-host1"},
		{"10.0.0.1:7400", "10.0.0.1:7401", ":17: port 7401 of 10.0.0.1 is given to both"},
		{"first: 7500", "first: 7300", ":18: port 7412 of 10.0.0.1 is given to both"},
		{"fleet: shop", "fleet: shop\nengines: {kv: {command: [run], kind: redis}}", `:2: the kind is one of mysql, postgres, simdb, not "redis"`},
		{"fleet: shop", "fleet: shop\nengines: {kv: {command: [simdb], kind: postgres}}", ":2: engine kv runs simdb, so its kind is simdb"},
		{"last: 7599", "last: 70000", ":18: "},
		{"last: 7599", "last: 7599.5", ":18: "},
		{"last: 7599", "last: many", ":18: "},
		{"last: 7599", "last: 7", ":18: host a-host1 needs at least two ports"},
		{"cell: a", "cell: z", `:4: the configuration of fleet shop has no cell named "z"`},
		{"https://etcd", "etcd", ":9: expected a URL"},
		{"    agents:", "\tagents:", ":11: "},
		{"fleet: shop", "fleet: *nothing", ":1: no anchor"},
		{"fleet: shop", "fleet: !!binary c2hvcA==", ":1: tags"},
		{"[https://etcd.example:2379]", "https://etcd.example:2379", ":9: cells[0].store.external.endpoints must be a list, not a single value"},
		{"cell: a", "cell: ", ":4: cell has no value"},
		{"fleet: shop", "fleet:\u00a0shop", ":1: unexpected key name (the line has a no-break space"},
		{"cells:", "---\ncells:", ":6: a second document"},
		{clean, "# nothing\n", ":1: the file is empty"},
		{clean, "just words", ":1: "},
	} {
		_, err := load(t, t.TempDir(), strings.Replace(clean, c.old, c.replacement, 1))
		if err == nil || !strings.Contains(err.Error(), "cellmend.yaml"+c.want) {
			t.Errorf("with %q: got %v, want %s", c.replacement, err, c.want)
		}
	}
}

func TestLimits(t *testing.T) {
	laughs := "a0: &a0 [x, x, x, x, x, x, x, x, x, x]\n"
	for i := '1'; i <= '9'; i++ {
		laughs += "a" + string(i) + ": &a" + string(i) + " [" + strings.Repeat("*a"+string(i-1)+", ", 10) + "x]\n"
	}
	for name, text := range map[string]string{
		"size":         strings.Repeat("#", config.MaxFileBytes+1),
		"flow nesting": "a: " + strings.Repeat("[", 100_000),
		"list nesting": strings.Repeat("- ", 100_000) + "x",
		"keys":         strings.Repeat("a: b\n", 5000),
		"aliases":      laughs,
	} {
		var into map[string]any
		if _, err := config.DecodeBytes("f", []byte(text), &into); err == nil || !strings.Contains(err.Error(), "limit") {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestASecretReadsTheSameHoweverItWasSaved(t *testing.T) {
	path := filepath.Join(t.TempDir(), "password")
	for saved, want := range map[string]string{
		"pw": "pw", "\ufeff pw\r\n\r\n": "pw", "\xff\xfep\x00w\x00\r\x00\n\x00": "pw",
		"\n": "", "# ours\npw\n": "", "p\x00w\x00": "", "p\xe9": "",
	} {
		if err := os.WriteFile(path, []byte(saved), 0o600); err != nil {
			t.Fatal(err)
		}
		if got, err := config.ReadSecret(path); got != want || (err == nil) != (want != "") {
			t.Errorf("%q: got %q, %v", saved, got, err)
		}
	}
}

func TestScalarsAreReadAsTyped(t *testing.T) {
	type values struct {
		Word   config.Word     `yaml:"word"`
		Text   string          `yaml:"text"`
		Number int             `yaml:"number"`
		Time   config.Duration `yaml:"time"`
		Counts map[string]int  `yaml:"counts"`
		Skew   *float64        `yaml:"skew"`
		When   time.Time       `yaml:"when"`
	}
	var got values
	_, err := config.DecodeBytes("f", []byte("word: Cross-Cell\ntext: 007\nnumber: 010\ntime: 1.5 S\ncounts: {01: 2, No: 3}"), &got)
	want := values{"cross-cell", "007", 10, config.Duration(1500 * time.Millisecond), map[string]int{"01": 2, "no": 3}, nil, time.Time{}}
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
	for _, text := range []string{"time:", "skew:", "when:", "time: 20", "time: -1s", "number: 1.5", "number: 3,600", "number: 3.600", "number: 3.000", "word: [a]", "number: 99999999999999999999"} {
		if _, err := config.DecodeBytes("f", []byte("text: x\n"+text), &got); err == nil || !strings.HasPrefix(err.Error(), "f:2: ") {
			t.Errorf("%s: got %+v, %v", text, got, err)
		}
	}
}

func TestTabsAndFoldedLinesKeepTheirMeaning(t *testing.T) {
	type values struct{ A, B string }
	for text, want := range map[string]string{
		"a: cp %p\t/mnt/%f\nb: x":                       "cp %p\t/mnt/%f",
		"a:\t1\t0\t# a comment\nb:\tx\t":                "1\t0",
		"a: \"host\tall\t\tall\"\nb: x":                 "host\tall\t\tall",
		"{a: \"p\tq\", b: x}":                           "p\tq",
		"a: echo \"p\tq\"\nb: x":                        "echo \"p\tq\"",
		"a: >- # a comment\n  p\tq # r\n  \"\t\"\nb: x": "p\tq # r \"\t\"",
		"a: push\n  --stanza=s %p # a comment\nb: x":    "push --stanza=s %p",
		"a: 'test\t\n  '''' = y'\nb: x":                 "test '' = y",
		"a: \"cp my\\ \n  file\"\nb: x":                 "cp my  file",
		"a: \"p\\x20 \n\n  q\"\nb: x":                   "p \nq",
		"a: \"p \\\n\n  q\"\nb: x":                      "p \nq",
		"a: \"p\\\\ \n  q\"\nb: x":                      "p\\ q",
		"a: p\\ \nb: \"x\"":                             "p\\",
	} {
		var got values
		if _, err := config.DecodeBytes("f", []byte(text), &got); err != nil || got != (values{want, "x"}) {
			t.Errorf("%q: got %q, %v", text, got, err)
		}
	}
	for _, text := range []string{"b: x\na: \"p\tq\n  r\"\n", "\n{a: p \"q,\tb: \"x\"}", "b: x\na: \uffff"} {
		var got values
		if _, err := config.DecodeBytes("f", []byte(text), &got); err == nil || !strings.HasPrefix(err.Error(), "f:2: ") {
			t.Errorf("%q: got %q, %v", text, got, err)
		}
	}
}

func TestCopyLimitsAreRatesInBytesBetweenKnownCells(t *testing.T) {
	for text, want := range map[string]config.Rate{
		"host: 50MB/s": 50e6, "host: 1.5 GiB/s": 3 << 29, `host: "200 mb"`: 200e6,
		"host: 50": 0, "host: 50Mb/s": 0, "host: 400Mbit": 0, `host: "1,5GB"`: 0, "host: -1MB": 0,
		"pairs: [{cells: [a, b], limit: 5MB/s}]": 0, "pairs: [{cells: [a], limit: 5MB/s}]": 0,
	} {
		c, err := load(t, t.TempDir(), clean+"copy-limits: {"+text+"}\n")
		if (err != nil) != (want == 0) || err == nil && c.CopyLimits.Host != want {
			t.Errorf("%s: %v", text, err)
		}
	}
}

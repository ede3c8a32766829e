package drill

import (
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"cellmend/internal/lab"
)

func shipped(t testing.TB) []string {
	t.Helper()
	files, err := filepath.Glob("../../../drills/*.yaml")
	if err != nil || len(files) == 0 {
		t.Fatalf("no drills (%v)", err)
	}
	return files
}

func parsed(t *testing.T, text string, overrides Overrides) *Drill {
	t.Helper()
	d, err := Parse("d.yaml", []byte(text), overrides)
	if err != nil {
		t.Fatal(err)
	}
	return d
}

func TestShippedDrillsReadAtEverySize(t *testing.T) {
	for _, file := range shipped(t) {
		for _, size := range Sizes()[:3] {
			d, err := Read(file, Overrides{Size: size.Name})
			if err != nil {
				t.Fatal(err)
			}
			// A drill for many machines has all the main cases in one run, since bringing its fleet up is dear.
			long := d.Name == "full-fleet" || (d.Name == "postgres-fleet" || d.Name == "postgres-pooled") && d.Size != "small"
			if d.Length > 75*time.Second && !long || d.profile.Rate == 0 || d.About == "" {
				t.Errorf("%s at size %s lasts %v at %v writes a second, and is about %q", file, size.Name, d.Length, d.profile.Rate, d.About)
			}
		}
	}
}

func TestTheManualHasEveryActionAndField(t *testing.T) {
	manual, err := os.ReadFile("../../../docs/drills.md")
	if err != nil {
		t.Fatal(err)
	}
	var words []string
	for _, a := range actions() {
		words = append(words, a.name)
	}
	for _, section := range []any{file{}, fleetSection{}, loadSection{}, stepSection{}, targetSection{}, boundSection{}} {
		for _, field := range reflect.VisibleFields(reflect.TypeOf(section)) {
			if name, _, _ := strings.Cut(field.Tag.Get("yaml"), ","); name != "" {
				words = append(words, name)
			}
		}
	}
	for _, word := range words {
		if !strings.Contains(string(manual), "`"+word+"`") {
			t.Errorf("docs/drills.md does not describe `%s`", word)
		}
	}
	for _, example := range regexp.MustCompile("(?s)```yaml\n(.*?)```").FindAllSubmatch(manual, -1) {
		parsed(t, string(example[1]), Overrides{})
	}
}

func TestMistakesAreReportedWithTheirLine(t *testing.T) {
	const steps = "seed: 1\ntimeline:\n  - {do: choose, target: {cell: a, kind: cell}, as: first}\n"
	for text, want := range map[string]string{
		"seed: 1\nflete: {}":                      `2: unknown field "flete"`,
		"fleet:\n  global-store: [a, b,\n    z]":  `3: the fleet has no cell called "z"`,
		"fleet:\n  cells: [{name: a}, {name: a}]": "2: each cell needs a name of its own",
		"fleet:\n  groups:\n  - {name: x, shards: 1}\n  - {name: y, shards: 1, cohort: 8}": "4: ",
		"fleet:\n  groups:\n  - {name: x, shards: 1,\n     k: 0}":                          "4: k can't be 0",
		"load:\n  rate: {small: 1,\n    huge: 2}":                                          `3: there is no size "huge"`,
		"load:\n  rate: 1,000":               `2: "1,000" is not a number`,
		"load:\n  reads: 0.5":                `2: "0.5" is not a share`,
		"load:\n  values:\n  - {size: 2MiB}": "3: a value has a size from",
		"load:\n  changes:\n  - {at: 5s, rate: 1}\n  - {at: 4s, rate: 1}": "4: a change must come after",
		steps + "  - {do: explode}":                                       `4: a step can't do "explode"`,
		steps + "  - {do: kill}":                                          "4: kill needs a target",
		steps + "  - do: kill\n    target: {}\n    delay: 1s":             "6: kill takes no delay",
		steps + "  - do: kill\n    at: 5\n    target: {}":                 `5: "5" is not a time`,
		steps + "  - do: kill\n    target:\n      name: a-agent9":         `6: the fleet has nothing called "a-agent9"`,
		steps + "  - do: kill\n    target:\n      set: second":            `6: no earlier step names a set "second"`,
		steps + "  - {do: kill, target: {kind: agent, role: primary}}":    "4: the rest of this target picks a replica",
		steps + "  - {do: kill, target: {role: primary, count: 13}}":      "4: the fleet has only 12",
		steps + "  - {do: kill, target: {count: 1.5}}":                    `4: "1.5" is not a whole number`,
		steps + "  - {do: kill, target: {count: 0}}":                      "4: give a count or a share above zero",
		steps + "  - {do: kill, target: {}, per-second: 5}":               "4: say when this step stops",
		steps + "  - {do: kill, target: {}, at: end-1s}":                  "4: a time back from the end needs a length",
		steps + "  - {do: set, target: {}, for: 1s}":                      "4: for is a time above zero",
		steps + "  - {do: set, target: {}, setting: fetch, value: yes}":   "4: the wrong settings are",
		steps + "  - {do: disk-stall, target: {kind: agent}}":             "4: disk-stall does not apply",
		steps + "  - {do: disk-slow, target: {}}":                         "4: disk-slow: give a delay",
		steps + "  - {do: disk-rollback, target: {}, image: x, at: 1s}":   "4: no earlier disk-image step",
		steps + "  - {do: command, args: [lab, down]}":                    "4: args start with one of",
		steps + "  - {do: freeze, target: {}, for: 9s}\nlength: 5s":       "4: this step ends at 9s",
		steps + "expect:\n  - {figure: writes.losts, at-most: 0}":         `5: the figure "writes.losts" has no part "losts"`,
		steps + "expect:\n  - {figure: writes, at-most: 0}":               `5: the figure "writes" is not a number`,
		steps + "goals:\n  - {figure: labels.x.faults, at-most: 0}":       `5: no step has the label "x"`,
		steps + "goals:\n  - {figure: failovers}":                         "5: give at-most",
	} {
		if _, err := Parse("d.yaml", []byte(text), Overrides{}); err == nil || !strings.HasPrefix(err.Error(), "d.yaml:"+want) {
			t.Errorf("%s\ngave %v, want d.yaml:%s", text, err, want)
		}
	}
}

func TestAFileReadsTheSameAsPeopleSaveIt(t *testing.T) {
	const clean = "load: {rate: 1000}\ntimeline:\n  - {at: 1s, do: set, setting: fetch, value: no, target: {role: follower, cell: a, count: 10}}\n"
	saved := "\ufeff# A comment\r\n\r\n" + strings.NewReplacer("\n", "  \r\n", "1000", "1_000", "10}", "010}").Replace(strings.ToUpper(clean))
	if got, want := parsed(t, saved, Overrides{}).Outline(), parsed(t, clean, Overrides{}).Outline(); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v\nwant %+v", got, want)
	}
}

func TestSizesAndOverrides(t *testing.T) {
	const text = `
length: 20s
timeline:
  - {do: kill, target: {role: primary, count: {small: 2, one-machine: 100}}, per-second: {small: 1, one-machine: 40}, until: end-5s}
  - {do: kill, target: {count: 3}}
goals: [{figure: writes.per_second, at-least: {one-machine: 5000}}]`
	if small := parsed(t, text, Overrides{}); small.Topology.Replicas() != 40 || len(small.goals) != 0 || small.steps[0].until != 15*time.Second {
		t.Errorf("at size small: %+v", small.Outline())
	}
	if full := parsed(t, text, Overrides{Size: "full"}); full.Topology.Replicas() != 12_000 || full.steps[0].target.count != 100 {
		t.Errorf("at size full: %+v", full.Outline())
	}
	fifth := parsed(t, text, Overrides{Size: "one-machine", Shards: 90, Length: time.Minute})
	got := []float64{float64(fifth.steps[0].target.count), fifth.steps[0].period.Seconds(), fifth.steps[0].until.Seconds(),
		float64(fifth.steps[1].target.count), fifth.profile.Rate, *fifth.goals[0].AtLeast}
	if want := []float64{20, 0.125, 55, 3, 1100, 1000}; !slices.Equal(got, want) {
		t.Errorf("at a fifth of one machine: got %v, want %v", got, want)
	}
}

func TestTheSeedDecidesEveryChoice(t *testing.T) {
	const text = "timeline: [{do: power-loss, target: {kind: machine}, per-second: 10, until: 5s, for: 1s, up-to: 2s}]"
	choices := func(seed uint64) []OutsideFault {
		d := parsed(t, text, Overrides{Seed: &seed})
		parts := slices.DeleteFunc(d.Topology.Parts(), func(p lab.Process) bool { return p.Kind != lab.Host })
		for i := range parts {
			parts[i].Machine = i
		}
		faults, err := d.outsideFaults(newRoster(d.Topology, parts), []string{"power-loss"})
		if err != nil || len(faults) != 50 {
			t.Fatalf("there are %d faults (%v)", len(faults), err)
		}
		for i, f := range faults {
			if int(f.At*10) != i || f.For < 1 || f.For > 2 || len(f.Machines) != 1 || f.Machines[0] == 0 {
				t.Errorf("fault %d is %+v", i, f)
			}
		}
		return faults
	}
	if first := choices(1); !reflect.DeepEqual(first, choices(1)) || reflect.DeepEqual(first, choices(2)) {
		t.Error("the choices do not follow the seed")
	}
}

func TestAStreamHasEveryTurnBeforeItStops(t *testing.T) {
	d := parsed(t, "timeline: [{do: kill, target: {kind: replica}, at: 1s, per-second: 0.04, until: 42s}]", Overrides{})
	for seed := range uint64(200) {
		turns := slices.Collect(d.steps[0].occurrences(seed))
		if len(turns) != 2 || turns[0].at >= 26*time.Second || turns[1].at < 26*time.Second || turns[1].at >= 42*time.Second {
			t.Fatalf("seed %d has the turns %+v", seed, turns)
		}
	}
}

func FuzzParse(f *testing.F) {
	for _, file := range shipped(f) {
		text, err := os.ReadFile(file)
		if err != nil {
			f.Fatal(err)
		}
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		d, err := Parse("d.yaml", text, Overrides{})
		if err != nil {
			if !strings.HasPrefix(err.Error(), "d.yaml:") {
				t.Errorf("the error does not name the file: %v", err)
			}
			return
		}
		d.Outline()
		for _, s := range d.steps {
			for o := range s.occurrences(d.Seed) {
				if o.at < 0 || o.lasts < 0 || o.at+o.lasts > s.end() || s.end() > d.Length {
					t.Errorf("%s happens at %v for %v, in a drill of %v", s.where, o.at, o.lasts, d.Length)
				}
				break
			}
		}
	})
}

func TestABoundCanWaitForALongRun(t *testing.T) {
	const text = "length: 1m\nexpect: [{figure: footprint.all.disk_mb.growth, at-most: 1.1, from-length: 30m}]"
	short, long := parsed(t, text, Overrides{}), parsed(t, text, Overrides{Length: 30 * time.Minute})
	if len(short.expect) != 0 || len(long.expect) != 1 {
		t.Errorf("a short run expects %v, and a long one %v", short.expect, long.expect)
	}
}

package postgres

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"cellmend/internal/postgres/adopt"
	"cellmend/internal/postgres/hba"
	"cellmend/internal/postgres/integrity"
	"cellmend/internal/postgres/sealed"
)

// releasedSample returns a file that a release wrote. It must never be written again.
func releasedSample(t *testing.T, name string) []byte {
	t.Helper()
	content, err := os.ReadFile(filepath.Join("testdata", name))
	if err != nil {
		t.Fatal(err)
	}
	return content
}

// keptWhole fails unless a decoded value has every field of the JSON in a sample.
func keptWhole(t *testing.T, sample []byte, decoded any) {
	t.Helper()
	fields := func(text []byte) (all map[string]any) {
		d := json.NewDecoder(bytes.NewReader(text))
		d.UseNumber()
		if err := d.Decode(&all); err != nil {
			t.Fatal(err)
		}
		return all
	}
	again, err := json.Marshal(decoded)
	if err != nil {
		t.Fatal(err)
	}
	const header = 5
	got := fields(again)
	for name, want := range fields(sample[header:]) {
		if !includes(got[name], want) {
			t.Errorf("%s was %v, and is read as %v", name, want, got[name])
		}
	}
}

// includes reports whether two JSON values are equal, but for fields that only the first has.
func includes(got, want any) bool {
	all := true
	switch want := want.(type) {
	case map[string]any:
		fields, _ := got.(map[string]any)
		for name := range want {
			all = all && includes(fields[name], want[name])
		}
	case []any:
		items, _ := got.([]any)
		all = len(items) == len(want)
		for i := range want {
			all = all && includes(items[i], want[i])
		}
	default:
		all = reflect.DeepEqual(got, want)
	}
	return all
}

// The ledgers of 0.2 have the format's second version, since they list a term that kept its primary.
func TestReleasedLedgersAreReadWhole(t *testing.T) {
	for _, name := range []string{"0.1/ledger", "0.2/ledger", "0.2/ledger-archived"} {
		sample := releasedSample(t, name)
		l, err := decodeLedger(sample)
		if err != nil {
			t.Fatal(name, err)
		}
		keptWhole(t, sample, l)
	}
}

// Version 0.2 writes an adoption plan as 0.1 does.
func TestReleasedSealedFilesAreReadWhole(t *testing.T) {
	for name, value := range map[string]any{"0.1/plan": new(adopt.Plan), "0.2/losses": new(integrity.Losses)} {
		sample := releasedSample(t, name)
		if err := sealed.Decode(name, sample, value); err != nil {
			t.Fatal(err)
		}
		keptWhole(t, sample, value)
	}
}

// Version 0.2 kept the pause between two copies beside the data. Agents now keep it, so the file only has to do no harm.
func TestReplicaThatHasAReleasedPauseBetweenCopiesStartsAndTakesACopy(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	query(t, a.connect(), "insert into t values ('kept')")
	must(t, b.engine.home.Put("recopied", releasedSample(t, "0.2/recopy")))
	stop()
	b.stop()
	b.start()
	stop = replicate(a, b)
	b.shows("kept")
	stop()
	b.copyFrom(a)
	replicate(a, b)
	b.shows("kept")
}

func TestReleasedChunksAreReadWhole(t *testing.T) {
	for _, name := range []string{"0.1/chunk", "0.2/chunk"} {
		sample := releasedSample(t, name)
		head, records, err := decodeChunk(sample)
		if err != nil || string(records) != "records" {
			t.Fatalf("the records of %s are %q, with %v", name, records, err)
		}
		keptWhole(t, sample, head)
	}
}

func TestReleasedAccessRulesAreRead(t *testing.T) {
	rules, err := hba.Unseal(string(releasedSample(t, "0.2/rules")), "secret")
	if err != nil || len(rules.Sets) != 1 || rules.Text != "hostssl shop app 10.0.0.0/8 scram-sha-256\n" {
		t.Fatalf("they are %+v, with %v", rules, err)
	}
	if got := rules.Sets[0].String(); got != `hostssl ["shop"] ["app"] 10.0.0.0 255.0.0.0 scram-sha-256`+"\n" {
		t.Errorf("the rule is %s", got)
	}
	// A primary of 0.2 leaves the spare copy as an earlier primary wrote it.
	stale, err := hba.Edited(hba.Default, nil).Seal("secret")
	must(t, err)
	if newest, err := hba.UnsealNewest(string(releasedSample(t, "0.2/rules")), stale, "secret"); err != nil || !newest.Same(rules) {
		t.Errorf("beside a spare copy they are %+v, with %v", newest, err)
	}
}

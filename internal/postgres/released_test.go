package postgres

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"testing"
)

// releasedSample returns a file that version 0.1 wrote. It must never be written again.
func releasedSample(t *testing.T, name string) []byte {
	t.Helper()
	content, err := os.ReadFile(filepath.Join("testdata", "0.1", name))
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

func TestLedgerOfTheFirstReleaseIsReadWhole(t *testing.T) {
	sample := releasedSample(t, "ledger")
	l, err := decodeLedger(sample)
	if err != nil {
		t.Fatal(err)
	}
	keptWhole(t, sample, l)
}

func TestAdoptionPlanOfTheFirstReleaseIsReadWhole(t *testing.T) {
	sample := releasedSample(t, "plan")
	var plan adoptionPlan
	if err := unseal("the plan", sample, &plan); err != nil {
		t.Fatal(err)
	}
	keptWhole(t, sample, plan)
}

func TestChunkOfTheFirstReleaseIsReadWhole(t *testing.T) {
	sample := releasedSample(t, "chunk")
	head, records, err := decodeChunk(sample)
	if err != nil || string(records) != "records" {
		t.Fatalf("its records are %q, with %v", records, err)
	}
	keptWhole(t, sample, head)
}

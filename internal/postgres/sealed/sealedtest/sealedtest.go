// Package sealedtest checks that what an earlier release stored is read whole.
package sealedtest

import (
	"bytes"
	"encoding/json"
	"os"
	"reflect"
	"testing"

	"cellmend/internal/postgres/sealed"
)

// ReadWhole decodes a sealed sample into a value, and fails unless the value then has every field of it.
func ReadWhole(t *testing.T, path string, value any) {
	t.Helper()
	sample, err := os.ReadFile(path)
	if err == nil {
		err = sealed.Decode(path, sample, value)
	}
	if err != nil {
		t.Fatal(err)
	}
	KeptWhole(t, sample, value)
}

// KeptWhole fails unless a decoded value has every field of the JSON in a sample.
func KeptWhole(t *testing.T, sample []byte, decoded any) {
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

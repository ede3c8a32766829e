package store

import (
	"bytes"
	"fmt"
	"iter"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestCompressedMapIsASortedMapWhoseListingsDoNotChange(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s, model := new(compressedMap), map[string][]byte{}
		var listing iter.Seq2[string, []byte]
		var listed map[string][]byte
		names := func(t *rapid.T) (run []string) {
			from, step := rapid.IntRange(0, 1000).Draw(t, "from"), rapid.IntRange(-3, 3).Draw(t, "step")
			for i := range rapid.IntRange(1, 2*blockSize).Draw(t, "count") {
				run = append(run, fmt.Sprint(from+i*step))
			}
			return run
		}
		t.Repeat(map[string]func(*rapid.T){
			"put": func(t *rapid.T) {
				suffix := rapid.SliceOfN(rapid.Byte(), 0, 9).Draw(t, "value")
				for _, name := range names(t) {
					model[name] = append([]byte(name), suffix...)
					s.put(name, model[name])
				}
			},
			"get": func(t *rapid.T) {
				for _, name := range names(t) {
					if got := s.get(name); !bytes.Equal(got, model[name]) {
						t.Fatalf("%s is %q, not %q", name, got, model[name])
					}
				}
			},
			"list": func(*rapid.T) { listing, listed = s.all(), maps.Clone(model) },
			"range": func(t *rapid.T) {
				if listing == nil {
					t.Skip()
				}
				var order []string
				for name, value := range listing {
					if order = append(order, name); !bytes.Equal(value, listed[name]) {
						t.Fatalf("%s is listed as %q, and was %q", name, value, listed[name])
					}
				}
				if want := slices.Sorted(maps.Keys(listed)); !slices.Equal(order, want) {
					t.Fatalf("listed %q, not %q", order, want)
				}
			},
		})
	})
}

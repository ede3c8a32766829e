package parcel

import (
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
)

func TestADamagedDeliveryIsRefused(t *testing.T) {
	want := Delivery{Fleet: "f", Files: Files{"certs/a.key": []byte("key")}, Units: []Unit{{Kind: "agent", Name: "a"}}}
	sealed, err := Seal(want)
	if err != nil {
		t.Fatal(err)
	}
	var got Delivery
	if err := Open(sealed, &got); err != nil || !reflect.DeepEqual(got, want) {
		t.Fatal(got, err)
	}
	for i := range sealed {
		flipped := slices.Clone(sealed)
		flipped[i] ^= 1
		// Some of gzip's header means nothing.
		if got = (Delivery{}); Open(flipped, &got) == nil && !reflect.DeepEqual(got, want) {
			t.Errorf("a flip in byte %d gives %v", i, got)
		}
		if Open(sealed[:i], &got) == nil {
			t.Errorf("its first %d bytes open", i)
		}
	}
}

func TestWritingFilesTakesOldKeysAwayAndKeepsRosters(t *testing.T) {
	dir := t.TempDir()
	roster := filepath.Join(dir, "certs/a.d/roster")
	for _, err := range []error{Files{"certs/old.key": nil}.Write(dir), WriteFile(roster, nil, 0o600), Files{"certs/new.key": nil}.Write(dir)} {
		if err != nil {
			t.Fatal(err)
		}
	}
	if files, err := ReadFiles(dir); err != nil || !slices.Equal(slices.Collect(maps.Keys(files)), []string{"certs/new.key"}) {
		t.Error(files, err)
	}
	if _, err := os.Stat(roster); err != nil {
		t.Error(err)
	}
	if (Files{"../outside": nil}).Write(dir) == nil {
		t.Error("a file was written outside the folder")
	}
}

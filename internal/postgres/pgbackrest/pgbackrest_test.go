package pgbackrest

import (
	"context"
	"errors"
	"path/filepath"
	"strings"
	"testing"
)

func TestAHostGivesOnlySoManyTurns(t *testing.T) {
	file := filepath.Join(t.TempDir(), "turns")
	ended, end := context.WithCancel(t.Context())
	end()
	try := func() (func(), error) { return Turn(ended, file, 2, new(Progress)) }
	first, err := try()
	second, failed := try()
	if err := errors.Join(err, failed); err != nil {
		t.Fatal(err)
	}
	defer second()
	if _, err := try(); !errors.Is(err, context.Canceled) {
		t.Fatalf("a third turn gave %v", err)
	}
	first()
	third, err := try()
	if err != nil {
		t.Fatalf("a turn that had been given back: %v", err)
	}
	third()
}

func TestAnErrorQuotesNoKey(t *testing.T) {
	for _, said := range []string{
		"[029]: key/value found outside of section at line 1: repo1-s3-key-secret=hunter2",
		"[029]: missing '=' in key/value at line 2: repo1-cipher-pass hunter2",
		"[ProtocolError] HTTP request failed with 403 (Forbidden):\n<AWSAccessKeyId>hunter2</AWSAccessKeyId>",
	} {
		if got := quote(said); strings.Contains(got, "hunter2") || !strings.HasPrefix(got, said[:30]) {
			t.Errorf("got %q", got)
		}
	}
}

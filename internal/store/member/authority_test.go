package member_test

import (
	"errors"
	"path/filepath"
	"testing"

	"cellmend/internal/pki"
	"cellmend/internal/store"
	"cellmend/internal/store/member"
	"cellmend/internal/store/storetest"
)

func TestRestoreRefusesTheBackupOfAnotherFleetOfTheSameName(t *testing.T) {
	r := newRig(t, 1)
	authorities, err := pki.Authorities(r.Config.Certs)
	must(t, err)
	must(t, r.turns.Enter(func() { err = store.NewAdmin(r.turns, "test", r.stores.Global, nil).NoteAuthorities("", authorities) }))
	must(t, err)
	backup := filepath.Join(t.TempDir(), "global.db")
	must(t, r.stores.Clients[""].Snapshot(t.Context(), backup))

	other, err := storetest.New(t.TempDir(), 1, "a")
	must(t, err)
	defer other.Close()
	options := other.Member("global-1")
	if err := member.Restore(t.Context(), options, backup); !errors.Is(err, store.ErrForeign) {
		t.Fatalf("got %v", err)
	}
	options.EarlierAuthority = true
	must(t, member.Restore(t.Context(), options, backup))
	options = r.Member("global-1")
	options.DataDir = t.TempDir()
	must(t, member.Restore(t.Context(), options, backup))
}

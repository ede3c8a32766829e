package pki

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	renameio "github.com/google/renameio/v2/maybe"

	"cellmend/api"
)

// rosterHeader begins a roster's file. The body's SHA-256 in hex and a line's end follow, and then the body.
const rosterHeader = "cellmend roster 1 "

// LearnedDir is the one directory among the certificates that a holder writes to. A host's replicas read it too.
func LearnedDir(dir, name string) string { return filepath.Join(dir, name+".d") }

// RenewedFile is where a joined host keeps its certificate. NAME.crt is a link to it.
func RenewedFile(dir, name string) string { return filepath.Join(LearnedDir(dir, name), "certificate") }

// ReadRoster reads what a holder has learned, which is nothing if there is no file.
func ReadRoster(files Files) (*api.Roster, error) {
	roster := new(api.Roster)
	data, err := os.ReadFile(files.Roster)
	if errors.Is(err, fs.ErrNotExist) {
		return roster, nil
	} else if err != nil {
		return nil, err
	}
	header, body, _ := bytes.Cut(data, []byte("\n"))
	if string(header) != fmt.Sprintf("%s%x", rosterHeader, sha256.Sum256(body)) || roster.UnmarshalVT(body) != nil {
		return nil, fmt.Errorf("%s is damaged, or is of a later version: delete it, and agents will send it again", files.Roster)
	}
	return roster, nil
}

// WriteRoster replaces that file durably. It holds nothing that cellmend.yaml would not, and may be read as widely.
func WriteRoster(files Files, roster *api.Roster) error {
	body, err := roster.MarshalVT()
	if err != nil {
		return err
	}
	dir := filepath.Dir(files.Roster)
	// The modes are set apart, since a unit's umask would shut out the other users of a shared certificate.
	if err := os.Mkdir(dir, 0o755); err == nil {
		_ = os.Chmod(dir, 0o755) // its maker may always do that
	} else if !errors.Is(err, fs.ErrExist) {
		return err
	}
	data := append(fmt.Appendf(nil, "%s%x\n", rosterHeader, sha256.Sum256(body)), body...)
	if err := cmp.Or(renameio.WriteFile(files.Roster, data, 0o644), os.Chmod(files.Roster, 0o644)); err != nil {
		return err
	}
	opened, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(opened.Sync(), opened.Close())
}

// CheckLists refuses revocation lists, in PEM, that a holder could not start with.
func CheckLists(files Files, lists []byte) error {
	if len(lists) == 0 {
		return nil
	}
	_, err := parseLists(files, "the published ca.crl", lists)
	return err
}

// readLearned returns the published revocation lists and whether each host in the roster has been retired.
func readLearned(files Files) (lists []list, retired map[string]bool, err error) {
	roster, err := ReadRoster(files)
	if err != nil {
		return nil, nil, err
	}
	retired = map[string]bool{}
	for _, host := range roster.GetHosts() {
		retired[host.GetName()] = host.GetRetired()
	}
	// Its signature was checked before it was stored.
	publication := new(api.Publication)
	if err = publication.UnmarshalVT(roster.GetPublication().GetBody()); err == nil && len(publication.GetRevoked()) > 0 {
		lists, err = parseLists(files, files.Roster, publication.GetRevoked())
	}
	return lists, retired, err
}

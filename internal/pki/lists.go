package pki

import (
	"bytes"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
)

const crlBlock = "X509 CRL"

// list is a revocation list that has been read.
type list struct {
	*x509.RevocationList
	// namesake says that the list's signer has a trusted authority's name but is another authority, as after a replacement.
	// Such a list revokes nothing.
	namesake bool
}

// readLists parses the file of PEM revocation lists, and checks them against the authorities. A missing
// file has none. One that is overdue raises an alert, and must not stop a fleet.
func readLists(files Files) (lists []list, err error) {
	rest, err := os.ReadFile(files.Revoked)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return parseLists(files, files.Revoked, rest)
}

func parseLists(files Files, source string, rest []byte) (lists []list, err error) {
	authorities, err := os.ReadFile(files.CA)
	if err != nil && !errors.Is(err, fs.ErrNotExist) { // `init` makes a missing one
		return nil, err
	}
	for lists == nil || len(bytes.TrimSpace(rest)) > 0 {
		var block *pem.Block
		if block, rest = pem.Decode(rest); block == nil {
			return nil, fmt.Errorf("%s is cut short, or is not a revocation list in PEM", source)
		}
		var l list
		if l.RevocationList, err = x509.ParseRevocationList(block.Bytes); err == nil {
			err = l.check(authorities)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", source, err)
		}
		lists = append(lists, l)
	}
	return lists, nil
}

// check fails if a list claims to be of one of the authorities, which are in PEM, and has not been signed by it.
// An intermediate authority that is not among them can't be checked. Its list is obeyed, which can only shut holders out.
func (l *list) check(authorities []byte) (err error) {
	for block, rest := pem.Decode(authorities); block != nil; block, rest = pem.Decode(rest) {
		authority, malformed := x509.ParseCertificate(block.Bytes)
		if malformed != nil {
			continue
		}
		named := bytes.Equal(authority.RawSubject, l.RawIssuer)
		keyed := len(l.AuthorityKeyId) > 0 && bytes.Equal(l.AuthorityKeyId, authority.SubjectKeyId)
		if !named && !keyed {
			continue
		}
		verify := func(signed []byte) error { return authority.CheckSignature(l.SignatureAlgorithm, signed, l.Signature) }
		unsigned := verify(l.RawTBSRevocationList)
		if l.namesake = unsigned != nil; !l.namesake {
			return nil
		}
		// If it passes with the authority's key identifier put back, then that is what was damaged.
		if keyed || len(l.AuthorityKeyId) == 0 || verify(bytes.Replace(l.RawTBSRevocationList, l.AuthorityKeyId, authority.SubjectKeyId, 1)) == nil {
			err = fmt.Errorf("a list that names %q was not signed by it, so it is damaged or forged: %w", authority.Subject, unsigned)
		}
	}
	return err
}

// NewestLists returns, in PEM, each authority's latest list among a holder's own and some others.
func NewestLists(files Files, others []byte) (newest []byte, err error) {
	lists, err := readLists(files)
	if err != nil {
		return nil, err
	}
	if len(others) > 0 {
		more, _ := parseLists(files, "", others) // the lists of an authority that has been replaced are dropped
		lists = append(lists, more...)
	}
	slices.SortStableFunc(lists, func(a, b list) int { return b.ThisUpdate.Compare(a.ThisUpdate) })
	seen := map[[2]string]bool{}
	for _, l := range lists {
		if issuer := [2]string{string(l.RawIssuer), string(l.AuthorityKeyId)}; !seen[issuer] {
			seen[issuer], newest = true, append(newest, pem.EncodeToMemory(&pem.Block{Type: crlBlock, Bytes: l.Raw})...)
		}
	}
	return newest, nil
}

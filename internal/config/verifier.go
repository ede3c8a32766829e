package config

import (
	"errors"
	"fmt"
	"io/fs"

	"cellmend/internal/password"
)

// VerifierFile names the file that a host's bundle has in place of the password's.
func VerifierFile(passwordFile string) string { return passwordFile + ".verifier" }

// LoadChecker reads what a host checks clients' passwords by. That is its bundle's verifier, or else the password
// itself, as in a fleet that runs from the operator's directory. A password beside a verifier is left from an older bundle.
func LoadChecker(passwordFile, host string) (*password.Checker, error) {
	path := VerifierFile(passwordFile)
	text, err := ReadSecret(path)
	if errors.Is(err, fs.ErrNotExist) {
		if text, err = ReadSecret(passwordFile); err != nil {
			return nil, fmt.Errorf("%w, and there is no %s: copy this machine's bundle again, from `cellmend init --bundles`", err, path)
		}
		return password.Known(text, host), nil
	}
	if err != nil {
		return nil, err
	}
	checker, err := password.Parse(password.Verifier(text))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return checker, nil
}

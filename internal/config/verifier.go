package config

import (
	"errors"
	"fmt"
	"io/fs"

	"cellmend/internal/password"
)

// VerifierFile names the file that a host's bundle has in place of the password's.
func VerifierFile(passwordFile string) string { return passwordFile + ".verifier" }

// LoadChecker reads what a host checks clients' passwords by. That is the password itself where the
// machine has it, as in a fleet that runs from the operator's directory, and otherwise its verifier.
func LoadChecker(passwordFile, host string) (*password.Checker, error) {
	secret, missing := ReadSecret(passwordFile)
	if !errors.Is(missing, fs.ErrNotExist) {
		return password.Known(secret, host), missing
	}
	path := VerifierFile(passwordFile)
	text, err := ReadSecret(path)
	if err != nil {
		return nil, fmt.Errorf("%w: copy this machine's bundle again, from `cellmend init --bundles`", err)
	}
	checker, err := password.Parse(password.Verifier(text))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return checker, nil
}

package config

import (
	"errors"
	"fmt"
	"io/fs"

	"cellmend/internal/password"
)

// SHA2File names the file that a host's bundle has beside its verifier, if NeedsSHA2.
func SHA2File(passwordFile string) string { return passwordFile + ".sha2" }

// NeedsSHA2 reports whether any of the fleet's engines stores the password in that form.
func (c *Config) NeedsSHA2() bool {
	for name := range c.Engines {
		if c.Kind(name).StoresSHA2 {
			return true
		}
	}
	return false
}

// LoadSHA2 reads the hash that a host gives to a new database. Like LoadChecker, it falls back on the password itself.
func LoadSHA2(passwordFile, host string) (password.SHA2, error) {
	path := SHA2File(passwordFile)
	text, err := ReadSecret(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return password.SHA2(text), err
	}
	if text, err = ReadSecret(passwordFile); err != nil {
		return "", fmt.Errorf("there is no %s: run `cellmend init --bundles`, and copy this machine's bundle again", path)
	}
	return password.SHA2For(text, host), nil
}

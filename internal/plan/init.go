package plan

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"cellmend/internal/config"
	"cellmend/internal/pki"
)

// Create saves a new configuration, with its defaults written out.
func Create(cfg *config.Config, path string) error {
	cfg.SetDefaults()
	if err := cfg.Validate(); err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	return cfg.Save(path)
}

// Init saves a configuration, and makes the certificates and secrets that it lacks.
func Init(cfg *config.Config, path string) error {
	if err := Create(cfg, path); err != nil {
		return err
	}
	saved, err := config.Load(path)
	if err != nil {
		return err
	}
	_, err = Provision(saved, false)
	return err
}

// Provision makes the secrets that a loaded configuration lacks, and issues
// certificates as pki.Provision does.
func Provision(cfg *config.Config, renew bool) (issued []string, err error) {
	exists := func(path string) bool { _, err := os.Stat(path); return !errors.Is(err, fs.ErrNotExist) }
	// With an authority whose key is elsewhere, the certificates are there before the first run.
	ranBefore := exists(pki.Paths(cfg.Certs, pki.Viewer).Cert) && (exists(cfg.ViewerTokenFile) || exists(pki.Paths(cfg.Certs, "ca").Key))
	if ranBefore && !exists(cfg.PasswordFile) {
		return nil, fmt.Errorf("%s is missing, and the fleet's databases may have its password: copy it back from a client or a backup, or write a new one there", cfg.PasswordFile)
	}
	for _, path := range []string{cfg.PasswordFile, cfg.ViewerTokenFile} {
		_, err := config.ReadSecret(path)
		if errors.Is(err, fs.ErrNotExist) {
			err = renameio.WriteFile(path, []byte(rand.Text()+"\n"), 0o600)
		}
		if err != nil {
			return nil, err
		}
	}
	return pki.Provision(cfg, renew)
}

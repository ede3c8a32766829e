package plan

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"cellmend/internal/config"
	"cellmend/internal/pki"
)

// HostUser runs the hosts and their replicas. Every unit is in its group, which may enter the bundle.
const HostUser = "cellmend"

// Account is a user of the machine, with its own group.
type Account struct{ UID, GID int }

// userOf names the user that a kind of unit runs as.
func userOf(kind string) string {
	if kind == "host" {
		return HostUser
	}
	return HostUser + "-" + kind
}

// public reports whether a bundle's file holds no secret from the machine's other parts.
func public(file string) bool {
	return slices.Contains([]string{".crt", ".crl", ".signer", ".yaml"}, filepath.Ext(file)) || filepath.Base(file) == filepath.Base(pki.IssuedFile(""))
}

// Protect gives each secret of an installed bundle to the users of the units that need it, and every other
// file that the parts read to root. It changes nothing outside the configuration's directory.
// It also deletes the password that an older bundle has left on a host.
func Protect(cfg *config.Config, configPath string, lookUp func(user string) (Account, error)) error {
	configPath, err := filepath.Abs(configPath)
	if err != nil {
		return err
	}
	bundle, err := os.OpenRoot(filepath.Dir(configPath))
	if err != nil {
		return err
	}
	defer bundle.Close()
	// Every user is looked up first, so that a missing one changes nothing.
	readers, accounts := readersOf(cfg), map[string]Account{}
	readers[configPath] = []string{HostUser}
	for _, users := range readers {
		for _, user := range users {
			if accounts[user], err = lookUp(user); err != nil {
				return fmt.Errorf("%w: run `systemd-sysusers` to make the units' users", err)
			}
		}
	}
	if name, _ := filepath.Rel(bundle.Name(), cfg.PasswordFile); filepath.IsLocal(name) && passwordIsLeftOver(cfg, bundle.Name()) {
		err = bundle.Remove(name)
	}
	for file, users := range readers {
		name, _ := filepath.Rel(bundle.Name(), file) // both are absolute
		if info, missing := bundle.Lstat(name); missing != nil || !info.Mode().IsRegular() {
			continue
		}
		owner, mode := Account{}, fs.FileMode(0o600)
		switch {
		case file == configPath || public(file):
			mode = 0o644
		case file == pki.Paths(cfg.Certs, pki.Client).Key:
			// It only finds shards, and the operator's own programs may need it as well as a gateway.
			owner, mode = Account{GID: accounts[HostUser].GID}, 0o640
		case len(users) == 1:
			owner = accounts[users[0]]
		case len(users) > 1:
			// A host and an agent share an external store's key. The group must not be the host's, which every unit is in.
			owner, mode = Account{accounts[users[0]].UID, accounts[users[1]].GID}, 0o640
		}
		err = errors.Join(err, bundle.Chown(name, owner.UID, owner.GID), bundle.Chmod(name, mode))
		for dir := name; dir != "."; {
			dir = filepath.Dir(dir)
			err = errors.Join(err, bundle.Chown(dir, 0, accounts[HostUser].GID), bundle.Chmod(dir, 0o750))
		}
	}
	return errors.Join(err, protectLearned(cfg, bundle, accounts))
}

// protectLearned gives each part of this machine the one directory that it writes to.
func protectLearned(cfg *config.Config, bundle *os.Root, accounts map[string]Account) (err error) {
	for _, parts := range partsByMachine(cfg) {
		for _, p := range parts {
			dir, _ := filepath.Rel(bundle.Name(), pki.LearnedDir(cfg.Certs, p.name)) // both are absolute
			if !filepath.IsLocal(dir) || !exists(pki.Paths(cfg.Certs, p.name).Key) {
				continue
			}
			// Its files are replaced by renaming, so their owner does not matter.
			owner := accounts[userOf(p.kind)]
			err = errors.Join(err, bundle.MkdirAll(dir, 0o755), bundle.Lchown(dir, owner.UID, owner.GID), bundle.Chmod(dir, 0o755))
		}
	}
	return err
}

// passwordIsLeftOver reports whether a bundle has the password, though its hashes have taken that one's place. The operator's
// directory keeps its password, and so does a machine on which a command or a client of simdb could use it.
func passwordIsLeftOver(cfg *config.Config, bundle string) bool {
	has := func(file string) bool { _, err := os.Stat(file); return err == nil }
	users := append(pki.Operators(cfg), "ca", pki.Operator)
	for engine := range cfg.Engines {
		if cfg.Kind(engine).OwnsKeys {
			users = append(users, pki.Client)
		}
	}
	hashed := has(config.VerifierFile(cfg.PasswordFile)) && (!cfg.NeedsSHA2() || has(config.SHA2File(cfg.PasswordFile)))
	used := slices.ContainsFunc(users, func(name string) bool { return has(pki.Paths(cfg.Certs, name).Key) })
	return has(cfg.PasswordFile) && has(filepath.Join(bundle, unitsFile)) && hashed && !used
}

// readersOf gives each of the fleet's files the sorted users that read it. A part is on this machine if its key is.
func readersOf(cfg *config.Config) map[string][]string {
	readers := map[string][]string{pki.Paths(cfg.Certs, "ca").Key: nil, pki.Paths(cfg.Certs, pki.Operator).Key: nil}
	for _, name := range pki.Operators(cfg) {
		readers[pki.Paths(cfg.Certs, name).Key] = nil
	}
	for _, parts := range partsByMachine(cfg) {
		for _, p := range parts {
			if _, missing := os.Stat(pki.Paths(cfg.Certs, p.name).Key); missing != nil {
				continue
			}
			files := needs(cfg, p)
			if p.kind == "host" {
				files = append(files, cfg.PasswordFile) // an older bundle has it, and no verifier
			}
			for _, file := range files {
				readers[file] = slices.Compact(slices.Sorted(slices.Values(append(readers[file], userOf(p.kind)))))
			}
		}
	}
	return readers
}

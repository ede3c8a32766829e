package plan

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/google/renameio/v2"

	"cellmend/internal/config"
	"cellmend/internal/password"
	"cellmend/internal/pki"
)

// lastPort is the last below Linux's range of source ports, so that as many shards as can be have ports of their own.
const lastPort = 32767

// CellMachines is a cell and its machines' addresses or names.
type CellMachines struct {
	Name     string
	Machines []string
}

// Arrange lays a fleet out: a host on every machine; in each cell up to three
// store members and two agents; and the global store across the cells.
func Arrange(fleet string, cells []CellMachines) *config.Config {
	cfg := &config.Config{Fleet: fleet}
	var rounds [][]config.StoreMember // each cell's first machine, then each one's second
	for _, c := range cells {
		cell := config.Cell{Name: c.Name}
		for i, machine := range c.Machines {
			at := func(port string) string { return net.JoinHostPort(machine, port) }
			name := func(kind string, n int) string { return fmt.Sprint(c.Name, "-", kind, n) }
			cell.Hosts = append(cell.Hosts, config.Host{Name: name("host", i+1), Addr: at("7400"), Ports: config.PortRange{First: 7500, Last: lastPort}})
			if i >= len(c.Machines)-2 {
				cell.Agents = append(cell.Agents, config.Agent{Name: name("agent", len(cell.Agents)+1), Addr: at("7401"), HTTP: at("7402")})
			}
			if i < oddUpTo(3, len(c.Machines)) {
				cell.Store.Members = append(cell.Store.Members, config.StoreMember{Name: name("store", i+1), Addr: at("7410"), Peer: at("7411")})
			}
			if i == len(rounds) {
				rounds = append(rounds, nil)
			}
			rounds[i] = append(rounds[i], config.StoreMember{Cell: c.Name, Addr: at("7412"), Peer: at("7413")})
		}
		cfg.Cells = append(cfg.Cells, cell)
	}
	members := slices.Concat(rounds...)
	cfg.Global.Members = members[:oddUpTo(min(max(3, len(cells)), 5), len(members))]
	for i := range cfg.Global.Members {
		cfg.Global.Members[i].Name = fmt.Sprint("global-", i+1)
	}
	return cfg
}

// oddUpTo is the size of a store: an even member adds nothing to what it survives.
func oddUpTo(most, machines int) int {
	n := min(most, machines)
	return max(0, n-(n+1)%2)
}

// SampleFile is a first fleet file that fits a configuration.
func SampleFile(cfg *config.Config) string {
	policy := "cross-cell"
	if len(cfg.Cells) == 1 {
		policy = "any"
	}
	return fmt.Sprintf(`# Keys are divided among the shards of the first apply, for good.
groups:
  - name: main
    shards: 12
    cohort: 3
    policy: %s
`, policy)
}

// part is a server and the kind of unit that runs it.
type part struct{ kind, name string }

func partsByMachine(cfg *config.Config) map[string][]part {
	parts := map[string][]part{}
	add := func(kind, name, addr string) {
		machine, _, _ := net.SplitHostPort(addr) // the configuration is checked
		parts[machine] = append(parts[machine], part{kind, name})
	}
	for _, cell := range append([]config.Cell{{Store: cfg.Global}}, cfg.Cells...) {
		for _, m := range cell.Store.Members {
			add("store", m.Name, m.Addr)
		}
		for _, h := range cell.Hosts {
			add("host", h.Name, h.Addr)
		}
		for _, a := range cell.Agents {
			add("agent", a.Name, a.Addr)
		}
	}
	for _, g := range cfg.Gateways {
		add("gateway", g.Name, g.Addr)
	}
	return parts
}

// unitsFile lists a bundle's systemd units, and marks its directory as a bundle.
const unitsFile = "units"

// WriteBundles writes a directory for each machine, with what its parts need
// and no other key, and a list of their systemd units. Files that are not below
// the configuration's directory are left to the operator. It names the holders
// whose keys it took out of earlier bundles, since those machines may have copies.
func WriteBundles(cfg *config.Config, configPath, dir string) (machines int, withdrawn []string, err error) {
	configPath, err = filepath.Abs(configPath)
	if err != nil {
		return 0, nil, err
	}
	below := func(file string) string { rel, _ := filepath.Rel(filepath.Dir(configPath), file); return rel }
	// wanted has each machine's files, and ours all that a bundle may have been given.
	wanted, ours := map[string][]string{}, []string{unitsFile, below(cfg.PasswordFile), below(config.VerifierFile(cfg.PasswordFile)), below(cfg.ViewerTokenFile)}
	ours = append(ours, below(config.SHA2File(cfg.PasswordFile)))
	for machine, parts := range partsByMachine(cfg) {
		var units strings.Builder
		files := []string{configPath}
		for _, p := range parts {
			fmt.Fprintf(&units, "cellmend-%s@%s.service\n", p.kind, p.name)
			files = append(files, needs(cfg, p)...)
		}
		slices.Sort(files)
		wanted[machine] = []string{unitsFile}
		for _, file := range slices.Compact(files) {
			if filepath.IsLocal(below(file)) {
				wanted[machine] = append(wanted[machine], below(file))
				if err := bundleFile(cfg, machine, file, filepath.Join(dir, machine, below(file))); err != nil {
					return 0, nil, err
				}
			}
		}
		ours = append(ours, wanted[machine]...)
		if err := renameio.WriteFile(filepath.Join(dir, machine, unitsFile), []byte(units.String()), 0o644); err != nil {
			return 0, nil, err
		}
	}
	slices.Sort(ours)
	withdrawn, err = pruneBundles(dir, below(cfg.Certs), wanted, slices.Compact(ours))
	return len(wanted), withdrawn, err
}

// pruneBundles takes out of each bundle the keys, certificates and secrets that its machine no longer needs. It leaves the operator's own files.
func pruneBundles(dir, certs string, wanted map[string][]string, ours []string) (withdrawn []string, err error) {
	bundles, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	for _, entry := range bundles {
		bundle := filepath.Join(dir, entry.Name())
		if units, _ := os.ReadFile(filepath.Join(bundle, unitsFile)); !bytes.HasPrefix(units, []byte("cellmend-")) {
			continue
		}
		var files []string
		for _, name := range pki.Holders(filepath.Join(bundle, certs)) {
			own := pki.Paths(certs, name)
			if files = append(files, own.Key, own.Cert, pki.SignerFile(certs, name)); filepath.IsLocal(own.Key) && !slices.Contains(wanted[entry.Name()], own.Key) {
				withdrawn = append(withdrawn, name)
			}
		}
		for _, file := range append(files, ours...) {
			if filepath.IsLocal(file) && !slices.Contains(wanted[entry.Name()], file) {
				if err := os.Remove(filepath.Join(bundle, file)); err != nil && !errors.Is(err, fs.ErrNotExist) {
					return nil, err
				}
			}
		}
		if wanted[entry.Name()] == nil && filepath.IsLocal(certs) {
			_, _ = os.Remove(filepath.Join(bundle, certs)), os.Remove(bundle) // only if they are empty
		}
	}
	slices.Sort(withdrawn)
	return slices.Compact(withdrawn), nil
}

func exists(path string) bool { _, err := os.Stat(path); return err == nil }

// needs lists the files that a part reads.
func needs(cfg *config.Config, p part) []string {
	own := pki.Paths(cfg.Certs, p.name)
	files := []string{own.CA, own.Cert, own.Key}
	if exists(own.Revoked) {
		files = append(files, own.Revoked)
	}
	var stores []config.Store
	switch p.kind {
	case "host":
		_, cell, _ := cfg.Host(p.name) // the name came from there
		files, stores = append(files, config.VerifierFile(cfg.PasswordFile)), append(stores, cell.Store)
		if cfg.NeedsSHA2() {
			files = append(files, config.SHA2File(cfg.PasswordFile))
		}
	case "gateway":
		client := pki.Paths(cfg.Certs, pki.Client)
		files = append(files, client.Cert, client.Key)
	case "agent":
		files, stores = append(files, cfg.ViewerTokenFile, pki.IssuedFile(cfg.Certs)), append(stores, cfg.Global)
		if signer := pki.SignerFile(cfg.Certs, p.name); exists(signer) {
			files = append(files, signer)
		}
		for _, cell := range cfg.Cells {
			stores = append(stores, cell.Store)
		}
		for _, hook := range cfg.Webhooks {
			files = append(files, hook.SecretFile)
		}
	}
	for _, store := range stores {
		if e := store.External; e != nil {
			files = append(files, e.CAFile, e.CertFile, e.KeyFile)
		}
	}
	return files
}

// bundleFile copies a file into a machine's bundle. The password's verifiers are made for that machine alone.
func bundleFile(cfg *config.Config, machine, from, to string) (err error) {
	var data []byte
	var secret string
	switch holder := cfg.Fleet + "/" + machine; from {
	case config.VerifierFile(cfg.PasswordFile):
		secret, err = cfg.Password()
		data = []byte(password.For(secret, holder) + "\n")
	case config.SHA2File(cfg.PasswordFile):
		secret, err = cfg.Password()
		data = []byte(password.SHA2For(secret, holder) + "\n")
	default:
		data, err = os.ReadFile(from)
	}
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(to), 0o700); err != nil {
		return err
	}
	if public(to) {
		return renameio.WriteFile(to, data, 0o644) // each unit's user must read a new revocation list at once
	}
	return renameio.WriteFile(to, data, 0o600)
}

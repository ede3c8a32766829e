package joining

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/pki"
	"cellmend/internal/roster"
	"cellmend/internal/sched"
)

// The files of a machine that joins, below its directory.
const (
	ConfigFile = "cellmend.yaml"
	certsDir   = "certs"
	// PendingKey is the key of a join that has not finished. With it, another try is the same host, and takes no second use of the token.
	PendingKey = "joining.key"
)

const (
	defaultAgentPort, defaultHostPort = "7402", "7400"
	retryPause                        = time.Second
	// checkTimeout is how long a repeated join waits to hear that its host has been retired.
	checkTimeout = 2 * time.Second
)

// Machine says where and as what a machine joins.
type Machine struct {
	// Dir gets the configuration and the secrets, and BackupDir the backups' credentials.
	Dir, BackupDir string
	// Agents are HTTP addresses of agents, of any cell.
	Agents []string
	// Token is called only if the machine has not joined yet.
	Token func() (Token, error)
	// Label begins the host's name, and is the cell if it is empty.
	Cell, Label string
	// Addr is the host's, and is by default this machine's address toward the first agent.
	Addr  string
	Ports config.PortRange
	// Progress is told why a try has failed.
	Progress func(string)
}

// Joined is the outcome of a join.
type Joined struct {
	Name   string `json:"name"`
	Fleet  string `json:"fleet"`
	Cell   string `json:"cell"`
	Addr   string `json:"addr"`
	Config string `json:"config"`
	// Already says that the machine had joined before, and that nothing was changed.
	Already bool `json:"already"`
	// BackupFiles are the paths of the credentials that it was given.
	BackupFiles []string `json:"backup_files"`
}

func withPort(addr, port string) string {
	if _, _, err := net.SplitHostPort(addr); err == nil {
		return strings.ToLower(addr)
	}
	return net.JoinHostPort(strings.ToLower(strings.Trim(addr, "[]")), port)
}

// Join makes this machine a host, and tries until ctx ends. It can be repeated, and then needs neither the token nor the fleet.
func Join(ctx context.Context, m Machine) (*Joined, error) {
	m.Cell, m.Label = strings.ToLower(m.Cell), strings.ToLower(cmp.Or(m.Label, m.Cell))
	if err := cmp.Or(config.CheckName(m.Cell), config.CheckName(m.Label)); err != nil {
		return nil, fmt.Errorf("--cell or --label: %w", err)
	}
	m.Agents = slices.Clone(m.Agents)
	for i, agent := range m.Agents {
		m.Agents[i] = withPort(agent, defaultAgentPort)
	}
	if err := os.MkdirAll(m.Dir, 0o755); err != nil {
		return nil, fmt.Errorf("%w: run this as root, or give another --dir", err)
	}
	lock, err := os.Open(m.Dir)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, fmt.Errorf("another join is at work in %s: wait for it to end (%w)", m.Dir, err)
	}
	if _, err := os.Lstat(m.path(ConfigFile)); !errors.Is(err, fs.ErrNotExist) {
		return m.again(ctx)
	}
	return m.first(ctx)
}

func (m Machine) path(name ...string) string { return filepath.Join(m.Dir, filepath.Join(name...)) }

// address finds the host's address. Dialing over UDP sends nothing, and shows the source that the kernel would choose.
func (m Machine) address(ctx context.Context) (string, error) {
	if m.Addr != "" {
		return withPort(m.Addr, defaultHostPort), nil
	}
	conn, err := new(net.Dialer).DialContext(ctx, "udp", m.Agents[0])
	if err != nil {
		return "", fmt.Errorf("this machine's address is unknown: check the agent's address, or give --address (%w)", err)
	}
	defer conn.Close()
	return net.JoinHostPort(machineOf(conn.LocalAddr().String()), defaultHostPort), nil
}

func (m Machine) application(fleet, name, addr string) *api.Application {
	return &api.Application{Fleet: fleet, Name: name, Cell: m.Cell, Addr: addr, FirstPort: uint32(m.Ports.First), LastPort: uint32(m.Ports.Last)}
}

// HostIn names the host that has joined in a directory of certificates.
func HostIn(certs string) (string, error) {
	names := slices.DeleteFunc(pki.Holders(certs), func(name string) bool { return !pki.Joined(certs, name) })
	if len(names) != 1 {
		return "", fmt.Errorf("%s does not have the certificate of one joined host", certs)
	}
	return names[0], nil
}

// again checks that the machine is still what it joined as.
func (m Machine) again(ctx context.Context) (*Joined, error) {
	name, err := HostIn(m.path(certsDir))
	if err != nil {
		return nil, fmt.Errorf("%s exists already, and %w, so nothing was changed: give an empty --dir", m.path(ConfigFile), err)
	}
	keeper, err := roster.Open(roster.Options{Path: m.path(ConfigFile), Name: name})
	if err != nil {
		return nil, err
	}
	if err := keeper.Retired(); err != nil {
		return nil, err
	}
	cfg := keeper.Config()
	host, cell, err := cfg.Host(name)
	if err != nil {
		return nil, err
	}
	if token, err := m.Token(); err == nil && token.body.GetFleet() != cfg.Fleet {
		return nil, fmt.Errorf("this machine is %s of the fleet %s, and the token is for %s: give an empty --dir", name, cfg.Fleet, token.body.GetFleet())
	}
	addr, err := m.address(ctx)
	if err != nil {
		addr = host.Addr // a machine must be able to start while the agents' names can't be looked up
	}
	known := &api.RosterHost{Name: name, Cell: cell.Name, Addr: host.Addr, FirstPort: uint32(host.Ports.First), LastPort: uint32(host.Ports.Last)}
	if !samePlace(known, entryOf(m.application(cfg.Fleet, name, addr))) {
		return nil, errMoved(known)
	}
	_ = os.Remove(m.path(PendingKey)) // it is left only by a join that was killed at its last step
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	if _, err := askForCertificate(ctx, keeper); errors.Is(err, pki.ErrRetired) {
		return nil, err
	}
	return &Joined{Name: name, Fleet: cfg.Fleet, Cell: cell.Name, Addr: host.Addr, Config: m.path(ConfigFile), Already: true, BackupFiles: []string{}}, nil
}

func (m Machine) first(ctx context.Context) (*Joined, error) {
	token, err := m.Token()
	if err != nil {
		return nil, err
	}
	security, err := pki.AgentTLS(token.body.GetFleet(), pki.EncodeChain(token.body.GetAuthorities()...), "", "")
	if err != nil {
		return nil, err
	}
	addr, err := m.address(ctx)
	if err != nil {
		return nil, err
	}
	// A host can never change its address, so a mistyped one is caught before it costs a use of the token.
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", net.JoinHostPort(machineOf(addr), "0"))
	if err == nil {
		_ = listener.Close() // it took no connection
	} else if net.ParseIP(machineOf(addr)) != nil {
		return nil, fmt.Errorf("%s is not an address of this machine: check --address (%w)", machineOf(addr), err)
	}
	key, err := pki.OwnKey(m.path(PendingKey))
	if err != nil {
		return nil, err
	}
	name, err := pki.JoinedName(m.Label, key)
	if err = cmp.Or(err, config.CheckName(name)); err != nil {
		return nil, fmt.Errorf("%w: give a shorter --label", err)
	}
	a := m.application(token.body.GetFleet(), name, addr)
	request, err := requestFor(a, key)
	if err != nil {
		return nil, err
	}
	request.Token, request.Signature = token.ID(), ed25519.Sign(token.key(), request.GetApplication())
	answer, err := m.apply(ctx, newCaller(security, addr), request)
	if err != nil {
		return nil, err
	}
	joined := &Joined{Name: name, Fleet: a.GetFleet(), Cell: m.Cell, Addr: addr, Config: m.path(ConfigFile)}
	if joined.BackupFiles, err = m.install(token, a, answer); err != nil {
		return nil, fmt.Errorf("%s has joined, but its files are not complete: cure this, and run the same command again: %w", name, err)
	}
	return joined, os.Remove(m.path(PendingKey))
}

// apply asks until an agent admits the machine or refuses it.
func (m Machine) apply(ctx context.Context, c *caller, request *api.JoinRequest) (*api.JoinAnswer, error) {
	var last error
	for {
		answer, err := c.askAny(ctx, m.Agents, request)
		if elsewhere := answer.GetElsewhere(); len(elsewhere) > 0 {
			answer, err = c.askAny(ctx, elsewhere, request)
		}
		switch {
		case err == nil || final(err):
			return answer, err
		case errors.Is(err, pki.ErrNotAnAgent) && len(m.Agents) == 1:
			return nil, fmt.Errorf("%w. Nothing was sent to it: check the address, and that the token is this fleet's", err)
		case ctx.Err() == nil || last == nil:
			last = err
			m.Progress(fmt.Sprintf("not joined yet: %v", err))
		}
		if !sched.Rest(ctx, retryPause/2+rand.N(retryPause)) {
			return nil, fmt.Errorf("no agent has admitted this machine (%w): check that the address is an agent's HTTP port, and run the same command again", last)
		}
	}
}

// install writes the machine's files. The configuration is the last, and marks the join as finished.
func (m Machine) install(token Token, a *api.Application, answer *api.JoinAnswer) (backupFiles []string, err error) {
	parcel := new(api.Parcel)
	if err := cmp.Or(token.open(answer.GetParcel(), parcel), token.open(answer.GetSharedParcel(), parcel)); err != nil {
		return nil, err
	}
	// The agent has no say in where the machine's secrets are, or in which programs it starts.
	local := new(config.Config)
	if err := json.Unmarshal(token.body.GetEngines(), &local.Engines); err != nil {
		return nil, err
	}
	local.SetDefaults()
	cfg, err := config.Parse("the agent's configuration", answer.GetConfiguration(), "")
	if err != nil {
		return nil, err
	}
	key, err := os.ReadFile(m.path(PendingKey))
	if err != nil {
		return nil, err
	}
	certs := m.path(certsDir)
	own, renewed := pki.Paths(certs, a.GetName()), pki.RenewedFile(certs, a.GetName())
	write := func(path string, data []byte, mode fs.FileMode) {
		if dir := filepath.Dir(path); err == nil {
			err = cmp.Or(os.MkdirAll(dir, 0o755), renameio.WriteFile(path, data, mode, renameio.WithTempDir(dir)), syncDir(dir))
		}
	}
	write(m.path("units"), fmt.Appendf(nil, "cellmend-host@%s.service\n", a.GetName()), 0o644)
	write(own.Key, key, 0o600)
	write(own.CA, pki.EncodeChain(token.body.GetAuthorities()...), 0o644)
	write(renewed, answer.GetChain(), 0o644)
	if len(answer.GetRevoked()) > 0 {
		write(own.Revoked, answer.GetRevoked(), 0o644)
	}
	write(config.VerifierFile(m.path(local.PasswordFile)), []byte(parcel.GetVerifier()+"\n"), 0o600)
	if parcel.GetSha2() != "" {
		write(config.SHA2File(m.path(local.PasswordFile)), []byte(parcel.GetSha2()+"\n"), 0o600)
	}
	backupFiles = []string{}
	for dir, files := range map[string]map[string][]byte{filepath.Clean(m.Dir) + "/": parcel.GetStoreFiles(), m.BackupDir: parcel.GetBackupFiles()} {
		for name, data := range files {
			if !filepath.IsLocal(name) {
				return nil, fmt.Errorf("the token has a file outside its directory: %.200q", name)
			}
			if write(filepath.Join(dir, name), data, 0o600); dir == m.BackupDir {
				backupFiles = append(backupFiles, filepath.Join(dir, name))
			}
		}
	}
	slices.Sort(backupFiles)
	link, _ := filepath.Rel(certs, renewed) // one is below the other
	if err := cmp.Or(err, renameio.Symlink(link, own.Cert), syncDir(certs)); err != nil {
		return nil, err
	}
	creds, err := pki.Load(certs, a.GetFleet(), a.GetName())
	if err != nil {
		return nil, err
	}
	learned := answer.GetRoster()
	if learned.GetPublication() != nil && roster.CheckPublication(learned.GetPublication(), creds, a.GetFleet(), own) != nil {
		learned.Publication = nil
	}
	if err := pki.WriteRoster(own, learned); err != nil {
		return nil, err
	}
	return backupFiles, cmp.Or(withOnly(cfg.WithLocal(local), entryOf(a)).Save(m.path(ConfigFile)), syncDir(m.Dir))
}

func syncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

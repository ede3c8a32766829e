package lab

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"cellmend/internal/config"
	"cellmend/internal/joining"
	"cellmend/internal/pki"
	learned "cellmend/internal/roster"
)

// A new machine has an address and an empty directory, and is no part of the fleet until it joins. A host's name is made from
// its key, and a lab must know its parts' names from the start. So the lab leaves a key there, as an interrupted join would have.

// newMachine returns the name and key of a cell's nth new machine.
func newMachine(cell string, n int) (string, *ecdsa.PrivateKey) {
	key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader) // neither can fail for this curve
	name, _ := pki.JoinedName(fmt.Sprint(cell, "-new", n), key)
	return name, key
}

// allowJoin has a cell take joins from around a new machine's address.
func allowJoin(cell *config.Cell, place string) {
	if ip, err := netip.ParseAddr(place); err == nil {
		place = netip.PrefixFrom(ip, ip.BitLen()-16).Masked().String()
	}
	if !slices.Contains(cell.JoinsFrom, place) {
		cell.JoinsFrom = append(cell.JoinsFrom, place)
	}
}

func machineDir(labDir, name string) string { return filepath.Join(labDir, "machines", name) }

func (l *layout) saveKeys(dir string) error {
	for _, p := range l.Parts {
		if p.key == nil {
			continue
		}
		own := machineDir(dir, p.Name)
		if err := errors.Join(os.MkdirAll(own, 0o755), pki.WriteKey(filepath.Join(own, joining.PendingKey), p.key)); err != nil {
			return err
		}
	}
	return nil
}

// configPathOf returns the file that a part starts from.
func (s *supervisor) configPathOf(p *part) string {
	if p.New {
		return filepath.Join(machineDir(s.configDir(), p.Name), joining.ConfigFile)
	}
	return s.configPath()
}

// configOf returns the configuration of a host's replicas.
func (s *supervisor) configOf(host *part) *config.Config {
	if host.New {
		if own, err := config.Load(s.configPathOf(host)); err == nil { // one that has replicas has joined
			return own
		}
	}
	return s.config
}

// outsideFleet reports whether a part is a host that has yet to join, or knows that it has been retired.
func (s *supervisor) outsideFleet(p *part) bool {
	if p.Kind != Host {
		return false
	}
	// The fleet's configuration lists every host, so to parse it for each would take time by the square of their number.
	if !p.New {
		known, _ := pki.ReadRoster(pki.Paths(s.config.Certs, p.Name)) // The host itself reports one that can't be read.
		return learned.Find(known, p.Name).GetRetired()
	}
	keeper, err := learned.Open(learned.Options{Path: s.configPathOf(p), Name: p.Name})
	if err != nil {
		return errors.Is(err, os.ErrNotExist)
	}
	return keeper.Retired() != nil
}

// join has new machines join as docs/upkeep.md says, each with a token of its own, and starts their hosts.
func (k *strike) join() error {
	return each(k.targets, func(p *part) error {
		if !p.New || k.s.layout.Topology.Packed {
			return fmt.Errorf("%s is not a new machine, or its lab is packed", p.Name)
		}
		token, err := k.s.operate(nil, "token", "create", "--config", k.s.configPath(), "--cell", p.Cell)
		if err != nil {
			return err
		}
		args := []string{"join"}
		for _, agent := range ofKind(k.s.roster.fixed, Agent) {
			args = append(args, agent.Addr)
		}
		dir, ports := filepath.Dir(k.s.configPathOf(p)), p.ports[0]
		label := p.Name[:strings.LastIndexByte(p.Name, '-')]
		if _, err := k.s.operate(token, append(args, "--token-file", "-", "--cell", p.Cell, "--label", label, "--dir", dir,
			"--address", p.Addr, "--ports", fmt.Sprint(ports.First+1, "-", ports.Last))...); err != nil {
			return err
		}
		return k.s.launch(p)
	})
}

// operate runs one of cellmend's commands, and returns its output.
func (s *supervisor) operate(input []byte, args ...string) ([]byte, error) {
	var complaints bytes.Buffer
	command := exec.CommandContext(s.life, s.program("cellmend"), args...)
	command.Stdin, command.Stderr = bytes.NewReader(input), &complaints
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("cellmend %s: %w: %s", args[0], err, bytes.TrimSpace(complaints.Bytes()))
	}
	return output, nil
}

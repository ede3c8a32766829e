package pki

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"cellmend/internal/config"
	"cellmend/internal/transport"
)

// renewWithin is how long before its end Provision replaces a certificate.
const renewWithin = 90 * 24 * time.Hour

// Provision issues each certificate of a configuration that is missing, wrong,
// revoked or near its end, or all of them if renew is set, and returns their names. It
// needs the authority's key only if there is one to issue.
func Provision(c *config.Config, renew bool) ([]string, error) {
	if _, err := readLists(Paths(c.Certs, authorityName)); err != nil {
		return nil, err
	}
	if err := CheckFleet(c); err != nil {
		return nil, err
	}
	due := slices.DeleteFunc(subjects(c), func(s Subject) bool { return !renew && s.served(c) })
	if len(due) == 0 {
		return nil, errors.Join(writeIssued(c), provideSigners(c))
	}
	authority, err := OpenAuthority(c.Certs, c.Fleet)
	if err != nil {
		return nil, err
	}
	var issued []string
	for _, s := range due {
		if err := authority.Issue(s); err != nil {
			return issued, err
		}
		issued = append(issued, s.Name)
	}
	return issued, errors.Join(writeIssued(c), provideSigners(c))
}

// CheckFleet refuses a configuration whose fleet is not that of the certificates that it has.
func CheckFleet(c *config.Config) error {
	var was string
	for _, name := range Holders(c.Certs) {
		if was = fleetOf(c.Certs, name); was == c.Fleet {
			return nil
		}
	}
	if was == "" {
		return nil
	}
	return fmt.Errorf("the certificates in %s are of the fleet %q, and a fleet's name can't be changed: put that name back, or give a new fleet a directory of its own", c.Certs, was)
}

func subjects(c *config.Config) []Subject {
	var all []Subject
	add := func(name string, role transport.Role, cell string, addrs ...string) {
		all = append(all, Subject{transport.Peer{Name: name, Role: role, Cell: cell}, addrs})
	}
	for _, name := range Operators(c) {
		add(name, transport.RoleOperator, "")
	}
	add(Viewer, transport.RoleViewer, "")
	add(Client, transport.RoleClient, "")
	for _, m := range c.Global.Members {
		add(m.Name, transport.RoleStore, "", m.Addr, m.Peer)
	}
	for _, cell := range c.Cells {
		for _, m := range cell.Store.Members {
			add(m.Name, transport.RoleStore, cell.Name, m.Addr, m.Peer)
		}
		for _, a := range cell.Agents {
			add(a.Name, transport.RoleAgent, cell.Name, a.Addr, a.HTTP)
		}
		for _, h := range cell.Hosts {
			add(h.Name, transport.RoleHost, cell.Name, h.Addr)
		}
	}
	for _, g := range c.Gateways {
		addrs := []string{g.Addr}
		for _, alias := range g.Aliases {
			addrs = append(addrs, net.JoinHostPort(alias, "0"))
		}
		add(g.Name, RoleGateway, "", addrs...)
	}
	return all
}

// served reports whether the subject has a certificate that is good for a while.
func (s Subject) served(c *config.Config) bool {
	creds, err := Load(c.Certs, c.Fleet, s.Name)
	if err != nil || creds.peer.Role != s.Role || creds.peer.Cell != s.Cell || time.Until(creds.Expires()) < renewWithin {
		return false
	}
	return !slices.ContainsFunc(s.machines(), func(machine string) bool { return creds.current.cert.Leaf.VerifyHostname(machine) != nil })
}

func (s Subject) machines() []string {
	var machines []string
	add := func(machine string) {
		if !slices.Contains(machines, machine) {
			machines = append(machines, machine)
		}
	}
	for _, addr := range s.Addrs {
		machine, _, err := net.SplitHostPort(addr)
		ip := net.ParseIP(machine)
		if err == nil && !ip.IsUnspecified() {
			add(machine)
		}
		// etcd checks a peer's source address, which on loopback is this one.
		if ip.IsLoopback() {
			add("127.0.0.1")
		}
	}
	return machines
}

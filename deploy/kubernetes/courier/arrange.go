package courier

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"time"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"cellmend/api"
	"cellmend/deploy/kubernetes/parcel"
	"cellmend/internal/config"
	"cellmend/internal/plan"
)

// This file keeps cellmend.yaml in step with the cluster's nodes. Hosts join by themselves, so it lists only stores, agents and the gateway.

const (
	// leastZones is what the global store needs to outlast the loss of one.
	leastZones  = 3
	gatewayName = "gateway"
	// provisionEvery is how often certificates near their end are renewed.
	provisionEvery = time.Hour
)

// fit reports whether a node can be given a part.
func (n *node) fit() bool {
	return n != nil && n.pod != nil && n.ready && !n.cordoned && n.address != "" && n.cell != ""
}

// found writes the first configuration, with a cell for each zone.
func (s *shift) found(ctx context.Context, heard map[string]*reports) error {
	daemons, err := s.API.AppsV1().DaemonSets(s.Namespace).Get(ctx, s.Name+"-node", metav1.GetOptions{})
	if err != nil {
		return err
	}
	service, err := s.cluster.serviceAddress(ctx)
	if err != nil {
		return err
	}
	zones, placed := map[string][]string{}, 0
	for _, n := range s.cluster.list() {
		if n.pod != nil {
			placed++
		}
		if !n.fit() {
			continue
		}
		// Only its report shows that a node has no fleet already.
		if r := heard[n.address]; r == nil || r.control == nil {
			return fmt.Errorf("%s has not answered yet: check its pod, and that the courier may reach the port %s of %s", n.name, parcel.Control.Port(), n.address)
		}
		zones[n.cell] = append(zones[n.cell], n.address)
	}
	if placed < int(daemons.Status.DesiredNumberScheduled) || daemons.Status.ObservedGeneration == 0 {
		return errors.New("some nodes have no pod yet")
	}
	if len(zones) < leastZones {
		return fmt.Errorf("the ready nodes are in %d zones, and a fleet needs %d: add nodes, or give them the label %s", len(zones), leastZones, s.ZoneLabel)
	}
	if err := errors.Join(os.RemoveAll(s.dir()), plan.Create(firstConfig(s.Settings, zones, service), s.configPath())); err != nil {
		return err
	}
	s.vault.Fleet = rand.Text()
	slog.Info("founded the fleet", "cells", slices.Sorted(maps.Keys(zones)))
	return nil
}

func firstConfig(s Settings, zones map[string][]string, serviceAddress string) *config.Config {
	var cells []plan.CellMachines
	for _, zone := range slices.Sorted(maps.Keys(zones)) {
		cells = append(cells, plan.CellMachines{Name: zone, Machines: slices.Sorted(slices.Values(zones[zone]))})
	}
	cfg := plan.Arrange(s.Name, cells)
	for i := range cfg.Cells {
		cfg.Cells[i].Hosts = nil
	}
	cfg.Engines = map[string]config.Engine{s.Engine: {Command: []string{"cellmend-" + s.Engine, "replica"}}}
	if s.Engine == "postgres" {
		// The gateways' pods come and go, so to the fleet they are one gateway, at the Service's address.
		cfg.Gateways = []config.Gateway{{Name: gatewayName, Addr: net.JoinHostPort(serviceAddress, "5432")}}
	}
	return cfg
}

// arrange enrols new nodes, forgets those that are gone, and moves their parts.
func (s *shift) arrange(ctx context.Context) error {
	// Parsing with no folder keeps the file's paths relative.
	text, err := config.ReadFile(s.configPath())
	if err != nil {
		return err
	}
	cfg, err := config.Parse(s.configPath(), text, "")
	if err != nil {
		return err
	}
	before, nodes := cfg.Digest(), s.cluster.list()
	if err := s.forget(ctx, nodes); err != nil {
		return err
	}
	s.enrol(cfg, nodes)
	s.reseat(cfg, nodes)
	if s.provisioned.IsZero() && len(cfg.Gateways) > 0 {
		service, err := s.cluster.serviceAddress(ctx)
		if err != nil {
			return err
		}
		cfg.Gateways[0].Addr, cfg.Gateways[0].Aliases = net.JoinHostPort(service, "5432"), s.Aliases
	}
	if cfg.Digest() != before {
		s.provisioned = time.Time{}
		if err := cfg.Validate(); err != nil {
			return err
		}
		if err := cfg.Save(s.configPath()); err != nil {
			return err
		}
	}
	if time.Since(s.provisioned) < provisionEvery {
		return nil
	}
	args := []string{"init", "--dir", s.dir(), "--bundles", s.bundles()}
	if len(s.vault.Revoke) > 0 {
		args = append(args, "--revoke", strings.Join(s.vault.Revoke, ","))
	}
	if _, err := s.cellmend(ctx, args...); err != nil {
		return err
	}
	s.provisioned, s.vault.Revoke = time.Now(), nil
	return nil
}

// forget drops the nodes whose objects have been deleted, or that have another address. One that is merely down stays.
func (s *shift) forget(ctx context.Context, nodes map[string]*node) error {
	for name, e := range s.vault.Nodes {
		n := nodes[name]
		switch {
		case n != nil && (n.address == e.Address || n.address == ""):
			delete(s.missing, name)
			continue
		case s.missing[name].IsZero():
			s.missing[name] = time.Now()
		}
		if time.Since(s.missing[name]) < s.ForgetAfter.Duration {
			continue
		}
		if err := s.cluster.dropAnchor(ctx, name); err != nil {
			return err
		}
		slog.Info("forgot a node", "node", name, "address", e.Address)
		delete(s.vault.Nodes, name)
		delete(s.missing, name)
		delete(s.written, s.cluster.anchorName(name))
		s.evictions.forget(name)
	}
	return nil
}

func (s *shift) enrol(cfg *config.Config, nodes map[string]*node) {
	for name, n := range nodes {
		if n.pod != nil && n.cell == "" {
			s.said.Log("left out "+name, fmt.Errorf("it has no label %s", s.ZoneLabel))
		}
		if s.vault.Nodes[name] != nil || !n.fit() {
			continue
		}
		if _, err := cfg.Cell(n.cell); err != nil {
			s.said.Log("left out "+name, fmt.Errorf("its zone %s is no cell of the fleet, whose cells are fixed when it is founded", n.cell))
			continue
		}
		// A new node may have been given the address of one that has just gone, and then takes over its parts.
		maps.DeleteFunc(s.vault.Nodes, func(other string, e *enrolment) bool { return e.Address == n.address && nodes[other] == nil })
		s.vault.Nodes[name] = &enrolment{Address: n.address, Cell: n.cell}
		slog.Info("enrolled a node", "node", name, "address", n.address, "cell", n.cell)
	}
	for i := range cfg.Cells {
		cell := &cfg.Cells[i]
		for _, e := range s.vault.Nodes {
			if network := networkOf(e.Address); e.Cell == cell.Name && !slices.Contains(cell.JoinsFrom, network) {
				cell.JoinsFrom = append(cell.JoinsFrom, network)
			}
		}
	}
}

// networkOf is narrow, since agents may sign for any address in it, but wide enough that most new nodes change no configuration.
func networkOf(address string) string {
	ip, _ := netip.ParseAddr(address) // the API has checked it
	bits := 64
	if ip.Is4() {
		bits = 24
	}
	return netip.PrefixFrom(ip, bits).Masked().String()
}

// seat is the place of a store's member or of an agent.
type seat struct {
	name, cell string
	// store is nil for an agent.
	store *config.Store
	// addrs point into the configuration.
	addrs [2]*string
}

func (s seat) machine() string { machine, _, _ := net.SplitHostPort(*s.addrs[0]); return machine }

func seatsOf(cfg *config.Config) (seats []seat) {
	for i := range cfg.Global.Members {
		m := &cfg.Global.Members[i]
		seats = append(seats, seat{m.Name, m.Cell, &cfg.Global, [2]*string{&m.Addr, &m.Peer}})
	}
	for i := range cfg.Cells {
		cell := &cfg.Cells[i]
		for j := range cell.Store.Members {
			m := &cell.Store.Members[j]
			seats = append(seats, seat{m.Name, cell.Name, &cell.Store, [2]*string{&m.Addr, &m.Peer}})
		}
		for j := range cell.Agents {
			a := &cell.Agents[j]
			seats = append(seats, seat{a.Name, cell.Name, nil, [2]*string{&a.Addr, &a.HTTP}})
		}
	}
	return seats
}

// storeName is the name of a member's store in agents' reports.
func (s seat) storeName(cfg *config.Config) string {
	if s.store == &cfg.Global {
		return "global"
	}
	return s.cell
}

func (s seat) storeDigest() string { return (&config.Config{Global: *s.store}).Digest() }

// reseat moves each part of a forgotten node to the least busy node of its cell that has no part of its kind.
func (s *shift) reseat(cfg *config.Config, nodes map[string]*node) {
	seats, enrolled := seatsOf(cfg), map[string]bool{}
	for _, e := range s.vault.Nodes {
		enrolled[e.Cell+" "+e.Address] = true
	}
	lost := func(at seat) bool { return !enrolled[at.cell+" "+at.machine()] }
	var emptied []seat
	for _, at := range seats {
		if !lost(at) {
			continue
		}
		fellows := slices.DeleteFunc(slices.Clone(seats), func(other seat) bool { return other.store != at.store })
		stay := slices.DeleteFunc(slices.Clone(fellows), lost)
		switch {
		case at.store == nil:
			s.move([]seat{at}, seats, nodes)
		case 2*len(stay) <= len(fellows):
			// Empty members can join only a majority, so the store starts afresh, and agents refill it.
			if s.move(slices.DeleteFunc(slices.Clone(fellows), func(other seat) bool { return !lost(other) }), seats, nodes) {
				slog.Warn("a store has lost its majority, so all its members start empty", "store", at.storeName(cfg))
				emptied = append(emptied, fellows...)
			}
		case 2*s.latest.Load().working(at.storeName(cfg), stay) <= len(fellows):
			s.said.Log(at.name+" is not moved yet", errors.New("the other members of its store make no majority: bring their nodes back, or delete those too"))
		case s.move([]seat{at}, seats, nodes):
			emptied = append(emptied, at)
		}
	}
	for _, at := range seats {
		if m := s.vault.Members[at.name]; at.store != nil && m == nil {
			s.vault.Members[at.name] = &member{Store: at.storeDigest()}
		} else if m != nil && slices.Contains(emptied, at) {
			m.Moves, m.Store = m.Moves+1, at.storeDigest()
		}
	}
}

// working counts those of a store's members that agents last found in touch with a leader, and whose Nodes still exist.
func (v *view) working(store string, members []seat) (n int) {
	if v == nil {
		return 0
	}
	for _, line := range v.overview.GetStores() {
		for _, at := range members {
			if line.GetName() == store && line.GetReach() == api.Reach_REACH_UP &&
				!slices.Contains(slices.Concat(line.GetMembersDown(), line.GetMembersUnknown()), at.name) &&
				slices.ContainsFunc(v.places, func(p *place) bool { return p.address == at.machine() }) {
				n++
			}
		}
	}
	return n
}

// move moves some parts of one kind, or none unless each has a place. Until then their old nodes may return with their data.
func (s *shift) move(lost, seats []seat, nodes map[string]*node) bool {
	var places []string
	for _, at := range lost {
		best, least := "", len(seats)
		for _, name := range slices.Sorted(maps.Keys(s.vault.Nodes)) {
			e := s.vault.Nodes[name]
			there := slices.DeleteFunc(slices.Clone(seats), func(other seat) bool { return other.machine() != e.Address })
			sameKind := slices.Contains(places, e.Address) || slices.ContainsFunc(there, func(other seat) bool { return other.store == at.store })
			if e.Cell == at.cell && nodes[name].fit() && nodes[name].address == e.Address && !sameKind && len(there) < least {
				best, least = e.Address, len(there)
			}
		}
		if best == "" {
			s.said.Log(at.name+" has no node", fmt.Errorf("add a node to the zone %s", at.cell))
			return false
		}
		places = append(places, best)
	}
	for i, at := range lost {
		slog.Info("moved a part", "part", at.name, "from", at.machine(), "to", places[i])
		for _, addr := range at.addrs {
			_, port, _ := net.SplitHostPort(*addr) // the configuration has been checked
			*addr = net.JoinHostPort(places[i], port)
		}
		// The old node may still be running, and must not act as this part any more.
		s.vault.Revoke = append(s.vault.Revoke, at.name)
		s.vault.Moves++
	}
	return true
}

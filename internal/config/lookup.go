package config

import (
	"fmt"
	"strings"

	"cellmend/api"
)

// Cell finds a cell by name.
func (c *Config) Cell(name string) (Cell, error) {
	for _, cell := range c.Cells {
		if strings.EqualFold(cell.Name, name) {
			return cell, nil
		}
	}
	return Cell{}, c.missing("cell", name)
}

// Host finds a host by name, and its cell.
func (c *Config) Host(name string) (Host, Cell, error) {
	for _, cell := range c.Cells {
		for _, host := range cell.Hosts {
			if strings.EqualFold(host.Name, name) {
				return host, cell, nil
			}
		}
	}
	return Host{}, Cell{}, c.missing("host", name)
}

// Agent finds an agent by name, and its cell.
func (c *Config) Agent(name string) (Agent, Cell, error) {
	for _, cell := range c.Cells {
		for _, agent := range cell.Agents {
			if strings.EqualFold(agent.Name, name) {
				return agent, cell, nil
			}
		}
	}
	return Agent{}, Cell{}, c.missing("agent", name)
}

// Gateway finds a gateway by name.
func (c *Config) Gateway(name string) (Gateway, error) {
	for _, gateway := range c.Gateways {
		if strings.EqualFold(gateway.Name, name) {
			return gateway, nil
		}
	}
	return Gateway{}, c.missing("gateway", name)
}

// StoreMember finds a member by name, its store, and the cell whose store that
// is: "" for the global store.
func (c *Config) StoreMember(name string) (StoreMember, Store, string, error) {
	for _, cell := range append([]Cell{{Store: c.Global}}, c.Cells...) {
		for _, member := range cell.Store.Members {
			if strings.EqualFold(member.Name, name) {
				return member, cell.Store, cell.Name, nil
			}
		}
	}
	return StoreMember{}, Store{}, "", c.missing("store member", name)
}

// Agents lists the agents of all cells, in the file's order.
func (c *Config) Agents() []*api.Agent {
	var agents []*api.Agent
	for _, cell := range c.Cells {
		for _, a := range cell.Agents {
			agents = append(agents, &api.Agent{Name: a.Name, Cell: cell.Name, Addr: a.Addr})
		}
	}
	return agents
}

// Hosts lists the hosts of all cells, in the file's order.
func (c *Config) Hosts() []*api.Host {
	var hosts []*api.Host
	for _, cell := range c.Cells {
		for _, h := range cell.Hosts {
			hosts = append(hosts, &api.Host{Name: h.Name, Cell: cell.Name, Addr: h.Addr})
		}
	}
	return hosts
}

func (c *Config) missing(kind, name string) error {
	return fmt.Errorf("the configuration of fleet %s has no %s named %q", c.Fleet, kind, name)
}

// Addrs lists where a store's clients reach it.
func (s Store) Addrs() (addrs []string) {
	for _, m := range s.Members {
		addrs = append(addrs, m.Addr)
	}
	if s.External != nil {
		for _, endpoint := range s.External.Endpoints {
			_, addr, _ := strings.Cut(strings.TrimSuffix(endpoint, "/"), "://")
			addrs = append(addrs, addr[strings.LastIndexByte(addr, '@')+1:])
		}
	}
	return addrs
}

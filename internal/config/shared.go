package config

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"slices"

	"cellmend/api"
)

// WithLocal returns a copy of a published configuration that keeps what belongs to one machine: where its secrets
// are, and which programs it may start. Nothing that arrives over the network can change those.
func (c *Config) WithLocal(local *Config) *Config {
	merged := *c
	merged.Certs, merged.PasswordFile, merged.ViewerTokenFile, merged.Engines = local.Certs, local.PasswordFile, local.ViewerTokenFile, local.Engines
	return &merged
}

// WithHosts returns a copy that has the hosts that have joined, after the listed ones, and lacks those that have been retired.
func (c *Config) WithHosts(hosts []*api.RosterHost) *Config {
	merged, known := *c, map[string]bool{}
	for _, h := range hosts {
		known[h.GetName()] = true
	}
	merged.Cells = slices.Clone(c.Cells)
	for i := range merged.Cells {
		cell := &merged.Cells[i]
		cell.Hosts = slices.DeleteFunc(slices.Clone(cell.Hosts), func(h Host) bool { return known[h.Name] })
		for _, h := range hosts {
			if h.GetCell() == cell.Name && !h.GetRetired() {
				cell.Hosts = append(cell.Hosts, HostOf(h))
			}
		}
	}
	return &merged
}

// HostOf returns a roster's host as the configuration has it.
func HostOf(h *api.RosterHost) Host {
	return Host{Name: h.GetName(), Addr: h.GetAddr(), Ports: PortRange{First: uint16(h.GetFirstPort()), Last: uint16(h.GetLastPort())}}
}

// Digest is the same for two configurations that differ only in their form, their paths and their engines.
func (c *Config) Digest() string {
	withoutFiles := func(s Store) Store {
		if s.External != nil {
			s.External = &ExternalStore{Endpoints: s.External.Endpoints}
		}
		return s
	}
	shared := c.WithLocal(new(Config))
	shared.Global, shared.Cells, shared.Webhooks = withoutFiles(c.Global), nil, nil
	for _, cell := range c.Cells {
		cell.Store, cell.Hosts = withoutFiles(cell.Store), append([]Host{}, cell.Hosts...)
		shared.Cells = append(shared.Cells, cell)
	}
	for _, hook := range c.Webhooks {
		shared.Webhooks = append(shared.Webhooks, Webhook{URL: hook.URL})
	}
	text, _ := json.Marshal(shared) // it has only strings, numbers and lists
	sum := sha256.Sum256(text)
	return hex.EncodeToString(sum[:8])
}

// Parts names every store member, agent, host and gateway.
func (c *Config) Parts() (names []string) {
	for _, cell := range append([]Cell{{Store: c.Global}}, c.Cells...) {
		for _, m := range cell.Store.Members {
			names = append(names, m.Name)
		}
		for _, a := range cell.Agents {
			names = append(names, a.Name)
		}
		for _, h := range cell.Hosts {
			names = append(names, h.Name)
		}
	}
	for _, g := range c.Gateways {
		names = append(names, g.Name)
	}
	return names
}

// ReadFile returns the bytes of a configuration, for Parse.
func ReadFile(path string) ([]byte, error) { return readFile(path) }

// Package config reads the files that operators write.
package config

import (
	"cmp"
	"strings"

	"cellmend/internal/engine/kind"
)

// Config is a fleet's configuration, cellmend.yaml: who is where. Every part
// and every operator command reads the same one. Relative paths in it are
// relative to the file.
type Config struct {
	Fleet  string `yaml:"fleet"`
	Global Store  `yaml:"global-store"`
	Cells  []Cell `yaml:"cells"`
	// Certs is the directory of the authority's and the parts' certificates.
	Certs string `yaml:"certs"`
	// PasswordFile holds the password of the database ports.
	PasswordFile string `yaml:"password-file"`
	// ViewerTokenFile holds the token of the agents' HTTP ports.
	ViewerTokenFile string `yaml:"viewer-token-file"`
	// Engines are the only programs that a host starts, by engine name.
	Engines  map[string]Engine `yaml:"engines,omitempty"`
	Webhooks []Webhook         `yaml:"webhooks,omitempty"`
	Gateways []Gateway         `yaml:"gateways,omitempty"`
	// Operators are the people who each have a certificate of their own, in place of the shared one.
	Operators []Word `yaml:"operators,omitempty"`
	// CopyLimits are read by the hosts.
	CopyLimits CopyLimits `yaml:"copy-limits,omitempty"`
}

// Cell is a failure domain with a store of its own.
type Cell struct {
	Name string `yaml:"name"`
	// Region groups the cells that are near each other, and may be lost together. Every cell has one, or none does.
	Region string  `yaml:"region,omitempty"`
	Store  Store   `yaml:"store"`
	Agents []Agent `yaml:"agents"`
	Hosts  []Host  `yaml:"hosts"`
	// JoinsFrom has the networks and domains at which machines may join. Only with these do the cell's agents get signers.
	JoinsFrom []string `yaml:"joins-from,omitempty"`
}

// Store is an etcd cluster: members that `cellmend store` runs, or the
// endpoints of one that the operator runs already.
type Store struct {
	Members  []StoreMember  `yaml:"members,omitempty"`
	External *ExternalStore `yaml:"external,omitempty"`
}

// StoreMember is one member of a store.
type StoreMember struct {
	Name string `yaml:"name"`
	// Cell is where a member of the global store runs.
	Cell string `yaml:"cell,omitempty"`
	Addr string `yaml:"addr"`
	Peer string `yaml:"peer"`
}

// ExternalStore is an etcd cluster that cellmend does not run.
type ExternalStore struct {
	// Endpoints are URLs.
	Endpoints []string `yaml:"endpoints"`
	// These replace the fleet's own certificates for this store.
	CAFile   string `yaml:"ca-file,omitempty"`
	CertFile string `yaml:"cert-file,omitempty"`
	KeyFile  string `yaml:"key-file,omitempty"`
}

// Agent is one repair agent.
type Agent struct {
	Name string `yaml:"name"`
	Addr string `yaml:"addr"`
	// HTTP serves the dashboard, metrics and health checks.
	HTTP string `yaml:"http"`
}

// Host is one machine's host.
type Host struct {
	Name string `yaml:"name"`
	Addr string `yaml:"addr"`
	// Ports are handed to its replicas, two each, at the host name of Addr.
	Ports PortRange `yaml:"ports"`
}

// Gateway is one gateway, through which clients reach the shards.
type Gateway struct {
	Name string `yaml:"name"`
	// Cell is the one whose agents and standbys it prefers.
	Cell string `yaml:"cell,omitempty"`
	Addr string `yaml:"addr"`
	// Aliases are the other names and IP addresses by which clients reach it. Its certificate has them too.
	// Under one such as "*.db.example", a client names its shard as the host s0007.db.example.
	Aliases []string `yaml:"aliases,omitempty"`
	// ClientCertificates has it ask each TLS client for a certificate, which it passes on to the replica.
	ClientCertificates bool `yaml:"client-certificates,omitempty"`
}

const wildcard = "*."

// ShardDomains returns the domains of the aliases that have a wildcard, in lower case.
func (g Gateway) ShardDomains() (domains []string) {
	for _, alias := range g.Aliases {
		if domain, wild := strings.CutPrefix(alias, wildcard); wild {
			domains = append(domains, strings.ToLower(domain))
		}
	}
	return domains
}

// PortRange is the ports from First to Last, both included.
type PortRange struct {
	First uint16 `yaml:"first"`
	Last  uint16 `yaml:"last"`
}

// Engine is a replica's program. A host adds "--launch FILE" to the command.
type Engine struct {
	Command []string `yaml:"command"`
	// Kind is needed only if neither the command nor the engine's name shows it.
	Kind Word `yaml:"kind,omitempty"`
}

// Kind returns the kind of one of the engines: the one that it states, else the one whose program it runs,
// else the one that it is named after. For any other engine it is the zero Kind.
func (c *Config) Kind(engine string) kind.Kind {
	e := c.Engines[engine]
	return cmp.Or(kind.Named(string(e.Kind)), kind.Running(e.Command), kind.Named(engine))
}

// Webhook receives signed notices of repairs and failovers.
type Webhook struct {
	URL        string `yaml:"url"`
	SecretFile string `yaml:"secret-file"`
}

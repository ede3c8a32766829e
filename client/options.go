package client

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"cellmend/internal/config"
	"cellmend/internal/pki"
	"cellmend/internal/roster"
)

// DefaultTimeout is long enough to ride through a failover, unless a shard's failover-after is about as long, or it must wait for the global store.
const DefaultTimeout = 10 * time.Second

// Agent is an agent's name and the address of its API.
type Agent struct{ Name, Addr string }

// Options say how to reach a fleet.
type Options struct {
	Fleet string
	// Agents are asked for routes, the first ones first.
	Agents []Agent
	// Certs is a directory with ca.crt, client.crt and client.key.
	Certs string
	// Password is that of the database ports.
	Password string
	// Timeout limits a request that has no deadline of its own. Zero means DefaultTimeout.
	Timeout time.Duration
	// SourceIP, if set, is the address that connections come from. A loopback address is used only toward loopback.
	SourceIP netip.Addr
	// Plaintext leaves out TLS to replicas at loopback addresses. Other replicas, and routes, always have it.
	Plaintext bool

	// These are set if the options came from a file. configured is Agents as it was then.
	keeper     *roster.Keeper
	cell       string
	configured []Agent
}

// LoadOptions reads a fleet's cellmend.yaml. The agents of the given cell are
// asked first, and "" prefers none. Otherwise their order is random, so that many
// clients spread over them.
func LoadOptions(path, cell string) (Options, error) {
	options, err := RouterOptions(path, cell)
	if err == nil {
		options.Password, err = options.keeper.Config().Password()
	}
	return options, err
}

// RouterOptions is LoadOptions without the password, which finding a shard does not need.
func RouterOptions(path, cell string) (Options, error) {
	keeper, err := roster.Open(roster.Options{Path: path, Name: pki.Client})
	if err != nil {
		return Options{}, err
	}
	return GatewayOptions(keeper, cell)
}

// GatewayOptions is RouterOptions for one of cellmend's gateways, which keeps a roster in its own name.
func GatewayOptions(keeper *roster.Keeper, cell string) (Options, error) {
	cfg := keeper.Config()
	if cell != "" {
		own, err := cfg.Cell(cell)
		if err != nil {
			return Options{}, err
		}
		cell = own.Name
	}
	agents := agentsOf(cfg, cell)
	return Options{Fleet: cfg.Fleet, Agents: agents, Certs: cfg.Certs, keeper: keeper, cell: cell, configured: slices.Clone(agents)}, nil
}

func agentsOf(cfg *config.Config, cell string) []Agent {
	var near, far []Agent
	agents := cfg.Agents()
	for _, i := range rand.Perm(len(agents)) {
		a := agents[i]
		if agent := (Agent{a.GetName(), a.GetAddr()}); a.GetCell() == cell {
			near = append(near, agent)
		} else {
			far = append(far, agent)
		}
	}
	return slices.Concat(near, far)
}

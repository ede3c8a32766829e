package lab

import "slices"

// Kind is a kind of process.
type Kind string

// The kinds.
const (
	GlobalStore Kind = "global-store"
	CellStore   Kind = "cell-store"
	Agent       Kind = "agent"
	Host        Kind = "host"
	Replica     Kind = "replica"
	Gateway     Kind = "gateway"
	// Client is no process, but the address that a cell's clients call from.
	// It can be a side of a partition, and is never listed.
	Client Kind = "client"
)

func (k Kind) isStore() bool { return k == GlobalStore || k == CellStore }

// processKinds is every kind that runs, in the order that they are listed.
func processKinds() []Kind { return []Kind{GlobalStore, CellStore, Agent, Host, Gateway, Replica} }

// The words of a selector that are neither names nor kinds.
const (
	wholeFleet   = "fleet"
	allKinds     = "all"
	rolePrimary  = "primary"
	roleFollower = "follower"
)

func isKind(word string) bool {
	return Kind(word) == Client || slices.Contains(processKinds(), Kind(word))
}

func reserved(word string) bool { return word == wholeFleet || word == allKinds || isKind(word) }

// Process is one of a lab's processes, or a replica in a node, as it is now.
type Process struct {
	Name string `json:"name"`
	Kind Kind   `json:"kind"`
	// Cell is where it runs, for a member of the global store too.
	Cell string `json:"cell"`
	// PID is 0 if it is down, or on another machine. The replicas of a node have the same one.
	PID int `json:"pid"`
	// Addr is the database port of a replica or gateway, the HTTP port of an
	// agent, the client port of a store, and the API port of a host.
	Addr    string `json:"addr"`
	Shard   string `json:"shard,omitempty"`
	DataDir string `json:"data_dir,omitempty"`
	// Host is a replica's host.
	Host string `json:"host,omitempty"`
	// APIAddr is where a replica, host or agent takes cellmend's own requests.
	APIAddr string `json:"api_addr,omitempty"`
	// Audit is the directory of a replica's or host's audit trail.
	Audit string `json:"audit,omitempty"`
	Log   string `json:"log,omitempty"`
	// Observer says that a replica was placed to stay outside its cohort.
	Observer bool `json:"observer,omitempty"`
	// New says that a host is not in cellmend.yaml, and runs only once it has joined.
	New bool `json:"new,omitempty"`
	// Frozen says that the lab has frozen it.
	Frozen bool `json:"frozen,omitempty"`
	// Machine is its machine's index, and Local whether that is this one.
	Machine int  `json:"machine"`
	Local   bool `json:"local"`
}

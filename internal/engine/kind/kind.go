// Package kind is the one table of the kinds of engine. The configuration, the planner and the console
// learn from it all that they need to know of a database, so none of them names one.
//
// A new kind is a function beside postgres, an entry in All and, if a fleet file has settings for it, a field of Blocks.
// The engine's own code stays out of this package, which every program links.
package kind

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"cellmend/api"
)

// Kind is what the control plane knows of one sort of database. The zero Kind is an engine of which nothing
// is known. Its shards are repaired like any other, but they are given no keys and take no settings.
type Kind struct {
	// Name is the kind's name in the configuration, and the key of its Block in a fleet file.
	Name string
	// Title is its name in a message.
	Title string
	// Program is the file name of its replicas' program.
	Program string
	// OwnsKeys says that clients find a shard by the hash of a key. The first apply divides the hashes
	// among the shards of such kinds, and those shards can never be removed.
	OwnsKeys bool
	// Adopts says that a replica can be given existing data before its shard's first record. Only its own machine knows of that data.
	Adopts bool
	// StoresSHA2 says that its databases keep the fleet's password as a password.SHA2, which a host's bundle must then have.
	StoresSHA2 bool
	// StoresVerifier says that they keep it as a password.Verifier, which must have another salt in each shard.
	StoresVerifier bool
	// ManySessions says that each of its server's processes leads a session of its own, which the kernel may weigh by itself.
	ManySessions bool
	// LogsBytes says that the indexes of its log count bytes, and not entries.
	LogsBytes bool
	// GatewayProtocol is the ALPN name with which its gateway takes TLS at once, if it does.
	GatewayProtocol string
	// Slot is its word for what a replica's status lists as slots: things beside the log that a follower may lack for a time.
	// SlotRemedy tells an operator how to let the primary move to such a follower.
	Slot, SlotRemedy string
}

// LacksSlot is the drawback of a candidate for primary that has fewer slots than another.
func (k Kind) LacksSlot() string { return "it lacks a " + cmp.Or(k.Slot, "slot") }

// LosesSlots is the objection to a planned move to a replica that lacks some of its primary's slots.
func (k Kind) LosesSlots(replica string, slots []string) string {
	return fmt.Sprintf("%s would lose the %ss %s: %s", replica, cmp.Or(k.Slot, "slot"), strings.Join(slots, ", "), cmp.Or(k.SlotRemedy, "wait for it"))
}

// Default names the kind, and the engine, of a group that names none.
const Default = "simdb"

func simdb() Kind { return Kind{Name: Default, Title: "simdb", Program: "simdb", OwnsKeys: true} }

// All lists the kinds that this build knows.
func All() []Kind { return []Kind{mysql(), postgres(), simdb()} }

// Known reports whether the kind is one of All.
func (k Kind) Known() bool { return k.Name != "" }

func find(is func(Kind) bool) Kind {
	all := All()
	if i := slices.IndexFunc(all, is); i >= 0 {
		return all[i]
	}
	return Kind{}
}

// Named returns the kind with a name, or the zero Kind.
func Named(name string) Kind { return find(func(k Kind) bool { return k.Name == name }) }

// Running returns the kind whose program a command runs, or the zero Kind. The program need not be the first word, since a wrapper may be.
func Running(command []string) Kind {
	for _, word := range command {
		if k := find(func(k Kind) bool { return k.Program == filepath.Base(word) }); k.Known() {
			return k
		}
	}
	return Kind{}
}

// GatewayProtocols lists every kind's GatewayProtocol. A caller that offers them all is answered by any gateway.
func GatewayProtocols() (names []string) {
	for _, k := range All() {
		if k.GatewayProtocol != "" {
			names = append(names, k.GatewayProtocol)
		}
	}
	return names
}

// shardMark stands for the shard's name in a setting's value.
const shardMark = "{shard}"

// Block is the part of a group in a fleet file that says what its databases are to be like.
type Block interface {
	// Check returns the first error for a group of so many shards, and the key that it is at within the block.
	Check(shards int) (key string, err error)
	// Declaration is what one shard's replicas are told.
	Declaration(shard string) *api.Declaration
	// Overridden has the shards with settings of their own.
	Overridden() Overrides
}

// SecretReader is a Block that names files with secrets.
type SecretReader interface {
	// ReadSecrets comes before Declaration. It returns the first error, and the key that it is at within the block.
	ReadSecrets(fleet string, read func(file string) (string, error)) (key string, err error)
}

// Blocks has a field for each kind that takes a Block, under that kind's name.
type Blocks struct {
	Postgres *Postgres `yaml:"postgres,omitempty"`
	MySQL    *MySQL    `yaml:"mysql,omitempty"`
}

// Given returns the blocks that a group has, by the name of their kind.
func (b Blocks) Given() map[string]Block {
	given := map[string]Block{}
	if b.Postgres != nil {
		given[postgres().Name] = b.Postgres
	}
	if b.MySQL != nil {
		given[mysql().Name] = b.MySQL
	}
	return given
}

// Package store keeps the fleet's state in the global store and in the cells'.
//
// Everything here is deterministic code under a scheduler, over a small
// key-value interface that etcd implements. Every call has a deadline of its
// own, and an error from a write means that its outcome is unknown.
//
// # Values
//
// A value is "1", a rank in 16 hex digits and a body, with a space between each. The rank is a term, seq or revision, and the
// higher rank wins. A body is a message of package api, or plain text. Fields that a build does not know are kept. All bodies are
// of version 1. One of a later version begins with a zero byte, its version and a space. It is refused, and only a higher rank
// replaces it.
//
// # Keys
//
// Every key is under /cellmend/. The second column says which kind of store has it.
//
//	mark                        both    the epoch, identity, fleet and cell, which every transaction requires
//	life                        both    a random name, given at the store's founding and after each restore
//	doubt/NAME                  both    present once the members have marked the store for that doubt
//	authority                   both    the fleet's certificate authorities, as of the latest backup
//	edit                        global  changes with each write of apply, so that only one of two goes on
//	grant/TOKEN                 global  an operator's signed Grant
//	use/TOKEN/NUMBER            global  the host that has taken one of a token's uses
//	roster/AUTHORITY/...        global  a copy of the agents' Roster, in pieces
//	reopening/ID                global  present while an agent waits to reopen the store
//	lock/SHARD                  global  the term and the holder, under the holder's lease
//	lock/REPLICA                cell    the seq and the holder, under the holder's lease
//	counter/SHARD               global  the highest term handed out
//	counter/REPLICA             cell    the highest seq handed out
//	newest/SHARD                global  the epoch in which a record was confirmed to be the newest, and its term
//	recall/REPLICA              cell    the term and number of the last exclusion that was revoked
//	faults/AGENT                cell    the ages of an agent's open faults, for its next run
//	gateways/AGENT              cell    an agent's last word of the gateways that announce themselves, likewise
//	blocks                      cell    the last seq of any standing lock
//	view/record/SHARD           both    Record
//	view/spec/SHARD             both    Spec
//	view/hold/KIND/SCOPE        both    Hold
//	view/agent/NAME             both    Agent
//	view/cells                  both    the cells' names
//	view/host/NAME              cell    Host
//	view/replica/SHARD/REPLICA  cell    Registration
//	view/alive/HOST             cell    present while the host's lease lasts
//	view/peer/AGENT             cell    present while the agent's lease lasts
//	view/modes                  cell    written after each apply's modes; an agent's locks count once it has seen it
//	view/global                 cell    the global store's identity, addresses and epoch, and how far it is mirrored
//	placed/HOST/...             cell    a host's index of its replicas
//	serial/HOST                 cell    a count of a host's writes
//	history/...                 cell    Repair, newest first
//
// A commit writes view/record/SHARD and deletes lock/SHARD in one revision. An outside observer can therefore check that, at the
// revision before, the lock existed with the record's term. A record from an earlier epoch than the mark's has been written back
// after a reopening.
//
// A retired replica's counter stays for good, at about 50 bytes. An agent cancels a lock request of unknown outcome by raising
// the counter. With the key gone, that request could arrive late and take a lock that no agent knows of, under a live lease. A
// replica that was later given the same name could then not be repaired until that lease ended.
package store
